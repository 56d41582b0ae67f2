# An earlier release opened a newer directory and discarded its signing state

Found by a model tester of recovery, who rolled a group back to an earlier binary. Its members became observers, and the group halted.

**Cause.** Record layouts had changed while the storage version stayed 1, so the earlier binary took new records for damage.

**Fix.** A start rewrites `identity` with version 2, which earlier releases refuse before they change anything.

**Cost.** An upgraded data directory cannot be rolled back.

**Test.** `opens_a_directory_of_version_1_and_raises_its_version`.
