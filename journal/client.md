# The client's hedging and cost

Figures are from a 32-core AMD EPYC VM on loopback, n = 4, 512 B payloads, raised caps and tmpfs unless stated. The
machine ran other work, with 3 to 75% of its CPU idle, so only the large differences mean anything.

## Hedging

An entry replica can serve well and then stall, so the client must hedge and then avoid it. The first version hedged
any overdue message once a later one had a receipt, and counted that as an offence.

- **Under overload that was a storm.** Replicas are unevenly late, so nearly every message qualified: 1,798,000
  retries for 1,200,000 messages at 400,000/s on a starved machine. With a budget of 400 hedges/s plus 2% of
  submissions the same run had 503,000, and the client used 9.3 s of CPU instead of 16.1 s. Saved/s did not change
  (128,000 and 126,000). At 1,200,000/s it went from 118,000 to 193,000. These runs also include the slot table below.
- **Late is not withheld.** With packet loss about 1% of honest receipts are overdue, which would have driven the
  busiest honest replica to the longest backoff. This was reasoned, not measured. An offence now needs the receipt to
  arrive at least half a typical latency after the hedge, and at most half of the members are avoided at once.
- **Medians over members, not over messages.** A hostile replica that attracts traffic would otherwise set the hedge
  delay. Its own delay is capped at twice the median.

At 4,000 messages/s with default caps, pausing one of four entry replicas for 3 s raised the per-second p99 from about
50 ms to 126 ms for two seconds. Killing it changed nothing visible, and no message failed.

### Hostile entry replicas

In `hostile_entry.toml` the p99 over all messages was 959 ms against 297 ms (a 25 s run, `attacks.md`). Reading the code gave
two causes. Each end of a backoff sent the staller its full share for one hedge delay, and a third of the hedges went to
another staller. A replica now gets one probe until it returns a receipt, and a hedge goes to a replica that has saved a
later message. In one 37 s run (`time_scale = 0.6`, invalid for CPU pressure) the p99 over all messages was 279 ms, against 274 ms
at honest entries, with a maximum of 967 ms. The two changes were not measured apart, and the old client was not rerun at that length.

## Back pressure

At 1,200,000/s the client queued seconds of messages per link, and busy replies waited behind them. A link with more
than 2 MiB unsent now counts as busy. With three quarters of the machine idle, saved/s went from 355,000 to 382,000
and the p99 of saved messages from 2.1 s to 1.3 s. On a starved machine both versions saved about 83,000/s, at a p99 of
8.9 s and 4.3 s. The client still got about one busy reply per refused message; a congestion window per replica would
shed those locally, and was not built.

## Cost per message

The guess was 2.5 µs; the first version took 6 to 7. SHA-256 was 7% of the profile, and most of the rest was cache
misses and frees across threads. CPU per message at 150,000/s, three alternating runs:

| Version | µs per message |
|---|---|
| Hash table of pending messages, system allocator | 7.2, 5.9, 6.5 |
| Slot table, mimalloc | 5.7, 5.2, 5.1 |
| The same with shards | 4.7, 4.9, 4.9 |

The slot table alone gained nothing at 100,000/s (2.7 s of CPU per 300,000 messages before and after), so the second
row is the allocator's. Shards, which each create, send and verify their messages on one thread, matter more for the
ceiling: without them the generator was 4.4 s late at 1,200,000/s on a starved machine; with them it was 1.7 to 2.5 s
late on a starved machine, and 20 to 70 ms when
cores were free. 400,000 messages/s were offered and verified on 2.1 cores, at p99 102 ms.

At 4,000 messages/s over 40 replicas the client takes 0.31 core, nearly half of it in the kernel. Replicas hold
different certificates for one block, so proofs are cached by height; a cache by certificate could check one block 40
times.

## Many small clients

The hedge budget's constant of 400/s was sized for one client with the whole load. Forty clients with 100 messages/s each could
together resend four times the group's load. The refill is now a tenth of the client's own submissions, between 10 and 400/s, and the
capacity and the reserve follow it. The gain is shown only by a unit test; `fleet.md` has the run that prompted it, which it did not improve.
