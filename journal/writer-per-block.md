# One wake-up of the writer per block, and the remaining waits

[The reservation](signing-reservation.md) leaves one sync on a message's path. This entry covers what else that sync or the seal waited for. The setting of the latencies is the one described there, with 25 members.

## Pruning

Pruning unlinked its segments on the writer's thread, at all members at once. With 20 ms per unlink and about 25 segments per step, four members had a p99 of 438 to 766 ms in the 10 s around each step.

`prune_below` now only makes the new manifest durable, and returns the files as a `Deletion` for another thread. The same case then had 176 to 204 ms after its first 40 s. Both runs shared a machine whose
other load raised the first 40 s of either to as much as 650 ms, so the figures only indicate. A test holds an unlink and requires that a sync completes.

These stay on the writer's thread, because their size is bounded: the switch of a segment, the holes in the two index files, and the items of a backfill, which the write queue limits to 16 MiB.
An earlier log that pruning has emptied starts again only after its files are deleted, since its new manifest says nothing about them.

## Final records

A final record woke the writer, only to make its block readable. It now waits for the next sync. After each sync the thread schedules one wake-up within 100 ms, which bounds the wait.
A reader that waits for the height, or a peer's request for it, ends the wait at once. So a replica with a service or a subscriber gains little.

Per block, on the writer's thread of one of four members at 4,000 messages/s, one run each:

| Variant | `fdatasync` | Writes | Voluntary context switches | CPU (ms) |
|---|---|---|---|---|
| Before | 4.8 | 14.7 | 16.7 | 0.87 |
| The reservation | 2.0 | 6.9 | 7.7 | 0.48 |
| And deferred final records | 2.0 | 6.0 | 6.5 | 0.42 |

The deferral is invisible end to end: p99 was 270, 268 and 266 ms without it, and 270, 268 and 268 ms with it. The floor for this format is two `fdatasync` calls and five writes: records, slot, marker, height and summary.

## The seal margin

A missed block raises the margin by 2 ms, and each batch that reached its block lowered it by 10 µs. A disturbance that drove it to its maximum of 30 ms thus delayed every message for two minutes.

Syncs no longer cause misses while a reservation lasts. The decrement also grows with the number of batches since the last miss, so that `k` of them undo `(k / 200)^2` steps. One step still takes 200 batches, which keeps
the rate of misses, and the maximum takes 750, or 30 s. A lane with few batches recovers as slowly as it seals. Counting blocks instead would make it miss far more often.

| Variant, each with the reservation | p99 (ms) |
|---|---|
| A constant decrement | 268, 266, 266 |
| A growing decrement | 270, 268, 266 |
| That, with an initial margin of 5 ms instead of 10 | 268, 270, 268 |
| That, with steps of 1 ms instead of 2 | 270, 268, 266 |

**Wrong guess:** that a smaller initial margin or finer steps would recover the 9 ms that batches waited at the leader. No variant differs by more than one bucket, so the last two were not adopted. The growing decrement
gains nothing in an undisturbed run, and may cost a millisecond.

## The wait for the seal

A message waits for the next block, so at p99 it waits for nearly a whole interval, wherever it is held. The floor of p99 is thus 200 ms plus the interval, and only a shorter interval lowers it:

| `block_interval_ms` | Floor (ms) | p99 (ms) | Cores per replica |
|---|---|---|---|
| 40 | 240 | 270, 268, 268 | 0.142, 0.127, 0.129 |
| 30 | 230 | 259, 258, 256 | 0.164, 0.160, 0.151 |
| 20 | 220 | 251, 250, 248 | 0.227, 0.221, 0.207 |

The first runs at 30 and 20 ms exceeded the testbed's validity limits. The default stays at 40 ms, because small hosts are short of CPU. A p99 of 235 ms needs both an interval of about 20 ms and half of the remaining 29 ms above the floor.
