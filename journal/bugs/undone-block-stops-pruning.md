# One undone block with a future timestamp stopped all pruning

Two model testers found it, one with a leader whose clock stepped a day ahead for 2 s, and one with a faulty leader. Nobody prepared the block and the leader was replaced,
but no member pruned above that height until it restarted. The disks filled, and every message got `busy`.

**Cause.** A held block was executed whatever its timestamp, which created a bucket of the deduplication table far ahead. The undo left the empty bucket.
Its `first_height` became the `replay_from_height` of every later checkpoint, below which alone storage prunes.

**Fix.**
- The undo deletes a bucket with its last entry. It also returns the id map's spare memory, which could stay at twice the declared size per entry.
- A block whose timestamp the replica would refuse is executed only once it has a prepare or commit certificate. Before, it emptied the table for admission until the next view.
- Execution touches only the ledger. Governance, the lanes and the group's clock follow final blocks, and the pipeline's end is derived again after an undo.

A stored checkpoint with the old height needs no repair: the start replays from there, which creates no empty bucket, and the next checkpoint has the right height.

**Cost.** A member whose clock is wrong executes each block when it is prepared, instead of when it arrives, so its commit vote is later by that work.

**Why the simulator missed it.** It checked that pruning deletes nothing too early, and not that it advances. It now requires each checkpoint's replay to start exactly at the oldest block with a live message,
and a hostile leader proposes such blocks. Without the fix, 8 of 400 retention seeds fail.

**Tests.** `undone_blocks_leave_the_ledger_as_if_they_were_never_executed`, `block_with_a_future_timestamp_is_not_executed_and_does_not_stop_pruning`,
`removed_keys_leave_no_memory_behind` and `replay_from_a_lower_height_than_necessary_yields_the_necessary_height`.
