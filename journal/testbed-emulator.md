# The link emulator

## Problem

The attack ratios have a margin of about 50 ms, so the emulator has to add under 2 ms at p99 while it carries a group
of 40. It must need no root, which rules out `netem`, and it must count bytes per directed pair outside the replicas.

## Design

- **One port per replica, sharded by destination.** A thread owns the sockets at which its destinations are
  advertised, with their links and downlink queues. Only a source's uplink is shared, as one atomic idle time.
- **Kernel receive timestamps and a 150 µs tick**, instead of a wake-up per packet. Delays count from the timestamp, so
  polling late does not lengthen them, and the reported lateness includes the time that a packet spent in the socket.
- **No receive offload.** The kernel splits segmented sends, so loss applies per packet at MTU 1500.

No other design was built. The first one met the limit.

## Measurements

`measure_capacity` in the crate's tests: 40 endpoints, 8 threads, 500 B packets, 100 ms round trip, 4 s per rate, one
run on 32 virtual cores with a load average of about 7. Its receivers never read, so it omits the cost of waking them.

| Packets/s | Lateness p50 | p99 | Kernel drops | Cores |
|---|---|---|---|---|
| 250,000 | 0.28 ms | 0.59 ms | 0 | 2.7 |
| 500,000 | 0.30 ms | 0.78 ms | 0 | 4.1 |
| 1,000,000 | 1.8 ms | 42 ms | 0 | 6.7 |

## A busy machine

With 40 real replicas on a machine that other work had saturated, lateness was 92 ms at p99 at 326,000 packets/s. The
first guess was that waking real receivers made each send expensive. It was wrong: the threads ran for 32 to 44% of the
time and waited in the run queue for 50 to 61%, and the profile was flat.

`nice -n -10` on the whole run did not help (95 ms). The kernel groups tasks by session and applies nice values only
within one, so the emulator's 8 threads competed with all the replicas' threads for a single share. The emulator now
starts its own session. Alternating runs with 28 replicas at 4,000 messages/s, at a CPU pressure of 64 to 72%:

| Emulator | Lateness p99 | Packets/s | Saved/s | Receipt p99 |
|---|---|---|---|---|
| In the runner's session | 107 ms, 151 ms | 175,000, 178,000 | 1,392, 1,382 | 6,554 ms, 10,224 ms |
| In its own session | 6.6 ms, 3.7 ms | 78,000, 78,000 | 3,949, 3,992 | 373 ms, 557 ms |

All four runs were marked invalid, as they should be. They also show a feedback loop in the group: once packets were
late, the replicas sent more than twice as many.

## A quiet machine is not enough

With 40 replicas alone on 32 cores (137,000 packets/s, one 9 s run each), lateness was still above the limit. The replicas
verify each quorum at the same moment and occupy every core.

| Variant | Lateness p99 |
|---|---|
| 8 threads | 2.98 ms |
| 14 threads | 2.42 ms |
| 8 threads, replicas under `SCHED_BATCH` | 2.77 ms |
| 8 or 10 threads on cores of their own | 2.53 ms, 2.02 ms |
| 8 threads under `SCHED_FIFO` (chosen) | 0.88 ms |

The emulator asks for real-time priority when it has more than two threads. Without the privilege it runs as before, and a
run of 40 on 32 cores is then marked invalid by a small margin.

The emulator has since gained receive and segmentation offload, with loss still applied per packet; see `floods.md`.
