# An empty member cannot pass a batch that a recovery has lost

Open. A model tester of storage found it by reading, and a model developer reproduced it on real processes.

**Cause.** If the only backup has a damaged batch, no member of the recovered group has it. A member that starts empty must execute that block, and takes
a snapshot only in place of blocks that its peers have pruned. Without retention it waits for good, and is not ready. Nothing further is lost, and no answer is wrong.

**Workaround.** `backup restore` from a running member's backup gives it the blocks with their delivery results; it then catches up and rejoins.

**Attempt.** None. A fix would accept that block's delivery result from `f + 1` members, as a block repair does, and store it as damaged.

**Test.** `empty_member_catches_up_after_a_recovery_that_lost_a_batch` is expected to fail.
