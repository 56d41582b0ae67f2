# Services and certified snapshots

Problem: a log that is never pruned fills the disk, and a pruned one cannot bring a new replica up to date. A
service must also survive a crash of either side without slowing the group. All figures are from one 32-core machine
on loopback that other jobs kept at a load of 30 to 60, so they are noisy.

## The service reads from storage

A queue of delivered blocks would need a bound, an overflow rule, and a second path for replay. The service's thread
instead reads each block from the log, so replay, catch-up and normal operation are one loop, and lag is the
difference of two integers. The price is hashing each payload again.

gRPC channels reconnect by default. A service that restarted with an older state would then get block `h + 1`
without being asked for its height. The channel's connector therefore yields one socket, and only
`GetAppliedHeight` creates a channel.

Four replicas, 4,000 messages/s of 32 bytes for 8 s, three alternating rounds. CPU is one replica process in 10 ms
ticks.

| Set-up | p50 ms | p99 ms | CPU |
|---|---|---|---|
| No service | 47, 38, 40 | 88, 68, 97 | 121, 143, 119 |
| No service, a snapshot every 64 blocks | 41, 36, 35 | 74, 68, 61 | 133, 146, 137 |
| Python service, SQLite on the replicas' disk | 52, 42, 46 | 233, 245, 229 | 234, 374, 247 |
| Python service, SQLite in memory-backed files (a later series) | 43, 47, 40 | 85, 173, 71 | 202, 207, 204 |
| The same, admission calls at least 4 ms apart | 45, 44, 42 | 87, 87, 71 | 164, 182, 206 |

The first guess for the p99 of 230 ms was the admission call. It went away with the database off the replicas' disk.
Spacing the admission calls saved about a tenth of the CPU, not in every round, and adds up to 4 ms; it was not kept.

## What a snapshot contains

A retry after a restore must not get a second index, so the deduplication table is part of the snapshot. Options,
compared on paper only:

- Encode the live table on the event loop. It holds speculative entries, iterates in random order, and can have two
  million entries. Rejected.
- Include the final blocks that the table is rebuilt from, so that old receipts stay available. Certificates differ
  between replicas, so the bytes would not agree, and blocks without batches look damaged to storage. Rejected.
- Chosen: a thread rebuilds the entries from stored blocks in index order, 29 bytes each. With 20,000 live messages
  a snapshot had 0.6 MB and took 15 to 39 ms to write, including its syncs.

The restored state is stored as an ordinary checkpoint with the entries appended. A later checkpoint would name a
replay range that the disk lacks, so none is written until the restored entries have expired. The cost of this
design: the restored replica answers a retry with `pruned` and the index, not with a receipt.

## Certification

Members sign (height, manifest digest) and send the signatures with the list of snapshots that they hold. Ordering
them in the log would have given one certificate for all, but a replica that cannot read the log could not find it.
Signatures count only under the newest known epoch, so removed keys certify nothing for a replica that has heard of
their removal; it fetches epoch proofs separately, since the closing blocks may be pruned. Certificates are not
stored: after a restart every holder signs again.

The interval is local configuration and not a group parameter. Members that disagree certify only common multiples
and log a warning; nothing unsafe follows.

Restoring deletes the stored blocks. The first design restored whenever peers had pruned, which would have destroyed
the only complete history of a group whose archive replica was down for a while. Such a replica now refuses.

## State sync

Chunks are written at their offsets in any order, and a restart finds its progress by hashing the file, so there is
no progress record to get wrong. History requests pause during a download, because each refusal would lower the rank
of the correct holders in the shared fetcher.

Seven replicas, a 128 MiB snapshot, default caps (12 MB/s per peer), two hostile holders:
`cargo test --release -p stockade-key-value -- --ignored --nocapture download`.

| Hostile holders | Cap of the correct holders | MB/s | Share of the cap |
|---|---|---|---|
| None | 72 | 66.7, 45.5, 67.9 | 93%, 63%, 94% |
| Withhold | 48 | 43.6, 43.6, 32.0 | 91%, 91%, 67% |
| Corrupt | 48 | 42.8, 43.6, 42.7 | 89%, 91%, 89% |

The two slow runs each lost about a second; the cause was not found. No run had added delay or loss.

Under 4,000 messages/s, seven replica processes with retention were killed, paused for 24 s and wiped. Six restores
took 52 to 70 ms each. The log ended with exactly the 378,436 messages that had receipts, about 190 MB of payload, in
38 MB per data directory.
