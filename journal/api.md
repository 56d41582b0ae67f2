# The API server

Figures are from a 32-core AMD EPYC VM that ran other work at the same time, on loopback. They are single runs
unless a range is given, and they show orders of magnitude, not ratios.

## Problem

The budgets are 3.9 µs of CPU per message per replica at saturation, and 0.11 core per replica at 4,000 messages/s
over 40 replicas. A full receipt at n = 40 has a certificate of about 1.8 KB and a Merkle path, which is four times
the average message. No client may make a replica's memory grow.

## Decisions

**One multiproof per block and stream.** Options were a receipt per message, a shared certificate with a path per
message, and a multiproof. At 10,000 messages per block a path is 14 digests and 14 hashes per message; a multiproof
of consecutive leaves is at most 28 digests in all and one hash per message. Only the multiproof was built, on this
arithmetic. The multiproof of one leaf is its path, so unary calls and JSON use the same code.

**A waiter table, not a task per message.** A submission is registered before it is queued. One task matches each
block against the table, and a sweep twice a second handles timeouts and expiry. The API threads took 0.010 core per
replica at n = 40 and 4,000 messages/s (0.03 at the busiest), and 2.0 µs per message that entered through them at
400,000 messages/s on n = 4, SHA-256 included. Each message enters through one replica only.

**Subscriptions read the stored log.** A feed of live blocks would be a second code path and would need a queue per
subscriber. A cursor over storage needs neither, and a slow subscriber holds one page. One certificate proves a
whole page through the summary chain, so replay does not check a certificate per block.

**Charge response bytes until they are written.** A limit on concurrent reads does not bound memory, because a
finished page waits in the HTTP library for a slow reader. Each chunk is wrapped in an owner that releases its charge
when the library drops it. Reads and submissions have separate budgets, since clients behind one address share them.

**Frame submission streams directly.** The first version used tonic's decoder. It keeps its largest buffer for the
life of the stream, and hides how much of a partial message it holds, so those bytes could be neither charged nor
timed. Charging the high-water mark was rejected: 24 idle streams that had each sent 2 MiB would have blocked
everyone. The generated `SubmissionBatch` also had to go: 2 MiB of empty entries decodes to about 100 MB.

**Wrong at first:** a failed history read answered `unavailable`, which promises that the message was not admitted.
For a retry or an admitted message that is false, so it is now `outcome_unknown`.

## Measurements

`cargo run --release -p stockade-client --example api_benchmark -- group.toml`; n = 4, default configuration, 512 B
payloads, blocks of about 500 messages.

| Call | One caller, p50 | Concurrent callers |
|---|---|---|
| Lookup by id, JSON | 0.26 ms | 8,600/s (16) |
| Read of 1 message, JSON / verified gRPC | 0.20 / 0.87 ms | 15,600 / 9,000/s (16) |
| Read of 1,000 messages, JSON / verified gRPC | 2.4 / 3.6 ms | 0.9 / 2.4 million messages/s (16) |
| Verified replay | 441,000 messages/s | |
| Submit, JSON / unary / verified stream | 25 ms each: the block interval | 14,100 / 13,900 / 16,100/s (400; the block interval allows 16,000) |
| Submit of 2 MiB, JSON / unary / verified stream | 253 / 253 / 263 ms; 106 / 116 / 114 ms with raised caps | |

A lookup rebuilds its block's tree, so it took 0.95 ms in blocks of about 2,500 messages. Storing trees would remove
that for 32 bytes per message; it was not built.

## Open

The worst-case memory bound is mostly 768 HTTP/2 receive windows of 1 MiB and 128 subscription buffers, which only
many stalled clients reach. A smaller window would cost a 2 MiB message further round trips.
