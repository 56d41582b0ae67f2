# Snapshots that took longer than their interval never matched

Found by a model tester of the clients, on real processes without a fault. Snapshots took 6.5 s at an interval of 5.1 s. Two replicas took the even ones and two the odd ones, so nothing was pruned, and the full group refused all messages.

**Cause.** A replica skipped the checkpoints during its own snapshot and took the next one. Nothing aligned the replicas again.

**Fix.** If its last two snapshots both took longer than the interval, a replica with a service takes only the first checkpoint in each window of block time. The window is the power of two that covers a snapshot and an interval, so faster replicas share the windows of slower ones.
A recovery's snapshots are never omitted, and nothing is omitted once a window has passed on the local clock since the last snapshot. The conditions for pruning are unchanged.

**Cost.** Such a group takes a snapshot at most about half as often, and keeps that much more log: every 16 s instead of 10 s in the tester's case.

**Test.** `replicas_share_snapshots_that_take_longer_than_the_interval` and `slow_service_takes_only_required_snapshots_inside_a_window`. The tester's case passed on real processes, in one run.

A replica without a service still takes the next checkpoint. Its snapshot is bounded by the deduplication table, and was not seen to take that long.

**Open at first.** A model tester of snapshots showed that the fix covers only services of similar speed. With durations of 0.5, 0.5, 4 and 4 s at an interval of 2.56 s, all members create the shared snapshots, but none after the first two is confirmed.
Two confirmed snapshots leave one of the `MAX_HELD_SNAPSHOTS` slots, which the newest takes, so the fast members delete a shared snapshot before a slow one finishes it. The schedule's test does not model that deletion.
No fix was attempted. One could keep a certified snapshot for a window that doubles after each unconfirmed deletion, or state the running height in the inventory.
`prunes_if_the_quorum_needs_a_member_whose_snapshots_finish_an_interval_later` is expected to fail.

**Fixed later.** A writer states its height, and the other members pin that snapshot. See `journal/snapshot-pin.md`.

**Later.** `prunes_if_the_quorum_needs_a_member_whose_snapshots_finish_an_interval_later` is now an ordinary test, and passes.
