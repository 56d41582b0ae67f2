# One flipped bit on each of three pruned disks halted a group

Found by a model tester of storage. Every block had three intact copies.

**Cause.** Damage in the replay range left no usable checkpoint, so the replicas started at height 0, voted there and
discarded their signing states.

**Fix.** Such a replica starts from its newest intact snapshot, which needs no replay range, and repairs the block.

**Test.** `starts_a_pruned_log_from_a_snapshot_if_no_checkpoint_is_usable`.
