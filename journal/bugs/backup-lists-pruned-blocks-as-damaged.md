# A backup listed pruned blocks as damaged

A model tester's lead, reproduced on real processes: `backup create` printed "usable except for damage to blocks 1 to 129" for a pruned log, most of whose stored blocks were intact.

**Cause.** A replica that [started from height 0](damaged-pruned-log-starts-at-zero.md) stored 1 as its first height, before it had that block.

**Fix.** The manifest changes only when block 1 is appended. Until the blocks are repaired, such a backup is refused with its real cause.

**Cost.** None. A directory that an earlier release has already started from height 0, or that is replaying an archive's blocks, still lists the blocks that it lacks as damaged.

**Test.** `copy_of_a_log_that_started_from_height_zero_keeps_the_first_height`.
