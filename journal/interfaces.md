# What else users wait for

## Problem

Only submissions through the stream had been measured with care. The other calls, start-up, state sync and recovery had single
runs from a busy machine. Each was timed again and compared with its limit; `docs/performance.md` has the figures.

| Wait | Measured | Limit | Decision |
|---|---|---|---|
| Submit 512 B, any interface | 40 ms | One block interval | At the limit |
| Submit 2 MiB, n = 4 | 249 to 284 ms | 175 ms at `peer_bytes_per_s`, plus a block interval | Set by a cap that promise 3 needs |
| Lookup in a block of 1,200 messages | 0.56 ms | 0.33 ms for a read without a proof | Left. It probably rebuilds the block's Merkle tree; not profiled |
| Python bulk submit | 40,000/s at 31 µs | About 55,000/s at the default capacity | Left |
| Start-up with 10.9 GiB | 0.4 to 0.6 s | Depends on the live messages only | Left |
| State sync, n = 7 | 72% | 90% goal | Fixed: [state sync](state-sync.md) |
| Recovery after the whole group stopped | 16 to 30 s | 5 s goal | Fixed, below |

## Recovery after an outage of the whole group

The first guess was the backlog: clients hold up to 22 s of messages, and a lagging replica does not vote. The simulator refuted it.
After a power loss of all 13 members, the backlog was gone within a second. p99 then stayed at 357 ms instead of 262 ms for exactly
20 s, which is the first stay on the certified path.

A replica compares each lane's growth with the batches that its owner sent, once a second. The first interval after a restart or
a catch-up includes everything that came from the log or from history, so every owner seems to have skipped the replica. One
such report is harmless. After an outage of the whole group there are `f + 1`, and every lane takes the slow path.

A replica now reports no lane for 4 s after its own outage. Each row adds to the one above. Times are until p99 is within 20%, at
n = 13, 100 ms and 2,000 messages/s; real runs are single, and were marked invalid because compilations ran beside them.

| What counts as an outage | Power loss of all, simulated | Restart of all, real | Five members cut off for 1.5 of every 3 s, real |
|---|---|---|---|
| Nothing | 21 s | not run | not run |
| The replica is not ready (3 s) | 0 s | 1 s | p99 ratio still 1.34 after 10 s |
| Also: fewer than a quorum were heard in 400 ms (4 s) | not run | not run | 0 s, ratio 1.03 |

Readiness alone missed the short cuts, because it tolerates 2 s without a quorum. With the second row, the simulator also recovered
within 2 s from a kill of `f` members with the leader, from two kinds of pause, and from partitions of `f` members for 20 s and of half for 30 s.
The 28 minutes of `faults.toml`, with its five-minute split, were not repeated for this entry.

Hostile members cannot cause the exemption while the honest ones hear each other, since those are a quorum. The cost is that a
lane that really skips members stays on the fast path for up to 4 s longer after a start or an outage; relays and fetches still work.

Shortening the 20 s was rejected without a run: a hostile lane would return to the fast path, and delay votes, more often.

## Voting while backfilling

Not built. No slow recovery that was reproduced was caused by a catch-up. The gain would be that a lagging replica does not count
toward `f`, for about 1 s per 40 MB of lag. It would need a second pipeline on top of a certified header, without the ledger state
that the block rules and the commit summary read, which is a change to the voting path for a narrow benefit.

## The coded path, timed again

Four replicas on loopback with 90,000 stored messages, on a 32-core VM at a load of 45. p50 in ms, one run.

| Call | JSON | Rust, verified | Python, verified |
|---|---|---|---|
| Submit 512 B | 40 | 40 | 40 |
| Submit 2 MiB | 225 | 203 | 292 |
| Read 1 | 0.2 | 0.9 | 4.0 |
| Read 1,000 | 2.2 | 3.8 | 10.8 |

- **Python's 2 MiB submit, once 627 ms, is not slow in the client,** which spends 16 ms of CPU on it. The time follows the leader's budget, and the
  benchmark measures it just after its own burst. Alternating three times at two messages per second, Python took 199, 188 and 196 ms, and Rust 167, 180 and 140.
- **The largest gap was Python's small read,** which started a thread. With reused threads it took 0.93, 1.09 and 1.08 ms instead of 1.52, 1.56 and 1.61
  (alternating, at a load of 34), and about half the CPU.

| Overload, one run each | Rust | Python |
|---|---|---|
| p99 until `busy` at three times the capacity; 7 replicas on loopback | 19 ms | 80 ms |
| The same for 13 replicas at 100 ms RTT | 106 ms | not run |
| Another client saturates one entry replica: saved; busy replies | 2,100 of 2,100; 108 | 1,380 of 1,380; 24 |
| Messages of 2 MiB from one client that are admitted together | 5 without a busy reply | 5 at one entry replica; of 8, three moved on |

## Submissions of five sizes

Only 512 B and 2 MiB had been timed. The benchmarks now submit 1 B, 3 kB, 40 kB, 300 kB and 2 MiB from one caller and from many; `docs/performance.md` has the table.
All runs had four replicas on loopback, on a 32-core VM at a load of 40 to 130. With raised caps, JSON, unary gRPC and the Rust client were within a quarter of each other in every cell,
and one caller waited 40 to 46 ms at every size. With the defaults, the allocation sets the rates, not the encoding. Two gaps remained.

**One entry replica refused everything.** With 400 callers of 3 kB, it declared itself late after two seconds, and then saved at most 250 messages/s instead of 1,500. The leader was honest.
The monitor owed a backlogged lane 100 ms of its rate in advance at every update, although a correct leader serves that at the rate. The deadline's earlier margin had hidden it.
`e0883dea` owes only what fits the deadline, and the replica saves 1,480/s again. A variant in which a lane that is served above its rate has spent the advance did the same, and was dropped.
The Rust client's rates vary with the machine's load: 7,680/s of 3 kB at a load of 40, and 4,960/s at 70.

**Python's batches were limited by their chunks.** Each chunk of 256 KiB costs a stream and three threads, about 4 ms of CPU, and 16 chunks filled only half of the 8 MiB window.
A chunk is now an eighth of the window, so a slow uplink keeps the small ones. The variants alternated, with 60 MB per call:

| Payload | Caps | Before: MB/s | After: MB/s | Before: CPU, s | After: CPU, s |
|---|---|---|---|---|---|
| 3 kB | Raised | 17, 18 | 24, 25 | 1.9, 1.9 | 1.1, 1.0 |
| | Default | 22, 19 | 26, 24 | 1.8, 1.6 | 1.1, 1.1 |
| 300 kB | Raised | 21, 20 | 28, 26 | 1.1, 1.3 | 0.7, 0.6 |
| | Default | 25, 26 | 27, **14** | 1.3, 1.1 | 0.6, 0.7 |

The run with 14 MB/s is unexplained. A lone Python call costs 2 to 4 ms of CPU, and 20 ms with 2 MiB.

**The full window then outlasted the timeout.** A model tester let a proxy's uplink fall to 300 kB/s after 40 MB. The 8 MiB in flight and their hedges needed more than `timeout_s`,
so the batch ended with `OutcomeUnknownError`. The window is now 4 MiB. Speeds are three alternating runs of 60 MB on the busy machine, with raised caps:

| Window | Largest chunk | Failed batches: 3 kB | 1 MB | 3 kB: MB/s | CPU, s | 2 MB: MB/s |
|---|---|---|---|---|---|---|
| 8 MiB, half used by 3 kB | 256 KiB | 0 of 2 | 1 of 1 | 12 to 15 | 1.9 to 2.2 | 20 to 21 |
| 8 MiB | 1 MiB | 3 of 3 | | 18 to 21 | 1.2 | 16 to 19 |
| 4 MiB | 1 MiB | 0 of 3 | 1 of 1 | 14 to 15 | 1.2 | 16 to 17 |
| **4 MiB** | **512 KiB** | 0 of 4 | 0 of 3 | 15 to 21 | 1.4 to 1.5 | 15 to 17 |
