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

## Late busy replies

At 135,000 messages/s on ten replicas with default parameters, callers had their `busy` after 18 s at p99. All figures
in this section and the next are from a 32-core VM at load averages of 10 to 70, so the testbed marked the overload runs invalid.

The first guess was the queue in front of the replicas. After that was bounded, the same run was no better (28 s).
Messages that were refused without ever being sent also ended 5 to 8 s late, which left only the client's own task:
the testbed wrote each record inside the outcome callback, which capped it near 30,000 outcomes/s. Without records, p99
was 44 and 244 ms, at 71,000 to 73,000 saved/s. The old client was not measured that way, so the gain of the rules below is
known only from their effect on retries and on saved messages.

- **Unsent messages are withdrawn after 0.3 s.** HTTP/2 pulls batches from a queue that the dispatcher can still take
  them from, so such a message is certainly not admitted. The first version noticed a block only while tonic was taking
  batches, and missed a stream that stops between two small ones.
- **A refused message goes only to members that have not been busy.** It used to try `f + 1` in turn.
- **The client sheds what its own task cannot take within 0.3 s,** unless only one step was late, which is a pause.
- **Windows last until the overload ends.** On the coded path at three times the capacity, busy had a p99 of 105 to
  128 ms, but about every 2 s one replica's window lapsed. It got the whole excess, admitted 4,400 messages, needed 7 s for
  them, and was avoided as stalled, so its window lapsed again. Renewing a window while it is full did not help (recovery
  in 6 and 8 s, against 7 to 10 s), because an avoided replica's window is empty. Renewing all of them whenever a message
  finds no room gave 1 and 4 s. The first second still admits 30,000 messages, which only the replicas can prevent.

`stockade load` against ten replicas of 171778e on loopback, with the first two rules:

| Load | Retries, old / new | p99 of saved messages, old / new | p99 of busy, new |
|---|---|---|---|
| 180,000/s of 512 B, 57,500/s saved by both | 30,600 / 8,900 | 1.2 / 1.1 s | 7 ms |
| 600/s of 200 kB, 157/s saved by both | 1,921 / 67 | 0.8 / 1.2 s | 14 ms |
| 180,000/s, all replicas on two cores, two runs | 76,000 / 42,000 and 54,000 / 21,000 | 6.1 / 3.9 s and 5.1 / 3.2 s | 821 and 165 ms |

## Wake-ups

At the group's nominal rate the cost is packets and wake-ups: 56% of the time was in the kernel, and no function of the
client crate reached 1%. The table has cores of `examples/load_benchmark.rs`, pinned to one core, in two runs of 6 s with
start-up. The last column was measured later, alternating with the middle one, which then took 5 to 20% less than shown.

| Load | 171778e | No stale timers; shared entry | And one thread |
|---|---|---|---|
| n = 40, 4,000/s, Zipf entries | 0.40, 0.39 | 0.37, 0.40 | 0.27, 0.25 |
| n = 40, 4,000/s, the client chooses | 0.44, 0.35 | 0.26, 0.24 | |
| n = 40, 900/s at one entry | 0.24, 0.23 | 0.22, 0.21 | 0.14, 0.14 |
| n = 40, 100/s at one entry | 0.11, 0.10 | 0.10, 0.10 | 0.08, 0.08 |
| n = 7, 40,000/s | 0.59, 0.54 | | 0.47, 0.42 |
| n = 7, five messages of 2 MiB a second | 0.08, 0.07 | | 0.09, 0.07 |

Running the schedule and the client on one thread gained 15 to 25% by itself, and cut context switches at 900/s from
3,000 to 490 a second. The generator's lateness now includes the client's work and Tokio's timer granularity: 3 to 6 ms
at p99 in the testbed at 4,000/s, against 2 to 3 ms. The Rust client already checked each block's certificate once. That is
the largest part of its user time at 100/s, and cannot shrink: `f + 1` attestations do not prove that a block is final.
Large messages are bound by SHA-256.

Holding a link's messages for 5 ms was not built. By calculation it saves 30% of the packets at 4,000/s, about 0.1% of
a core per replica, and adds up to 5 ms to the latency.

The Python client checked a certificate for every reply, and now does so once per block. With 32 threads that submit
single messages at n = 40, three alternating runs took 5.7, 6.5 and 9.4 ms of CPU per message before, and 2.3, 2.7 and
2.2 ms after. Bulk submission (45 µs per message), replay (12 µs) and 2 MiB messages (25 ms) have flat profiles and
did not change. A lookup costs 0.3 to 1.6 ms more, for the thread that lets it hedge.
