# One damaged record made a pruning follower copy the whole history

Found by two model testers. After one flipped bit in the replay range of its only checkpoint, a follower started at height 0, and filled its disk with blocks that it could not prune.

**Cause.** It repaired only heights below its head, stored only unconfirmed records, and ignored `CheckpointRepaired`.

**Fix.** The members' reconciler repairs the record from `f + 1` members, also while space is low, and the follower restarts in its process. Its head waits up to 15 s for that.

**Remains.** If the checkpoint itself is damaged, or no `f + 1` members have the record, it still replays from height 1 where a source has that block.

**Test.** `follower_with_retention_repairs_the_replay_range_of_its_only_checkpoint`, which fails with `follower_ignores_repaired_checkpoint` planted.
