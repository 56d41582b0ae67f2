# A recovery omits certified blocks that a gap separates from the longest backup

Open. A model developer confirmed it with the recovery crate's fixture. An archive's backup ends at height 3, and the longest backup is pruned above that, so no backup has the blocks between them.
The older blocks have certificates that the recovered epochs verify, but the recovered log lacks them. `plan` prints `Omitted`, and the backup stays unchanged.

**Cause.** `select_sources` accepts a backup only if a summary links it to another source.

**Why it is open.** No fix was attempted. A log is one range of heights, so the gap would have to be stored as damaged records that no member can repair.
An archive with such a record supplies no earlier block to its peers, and its replacement stays a learner, which is a known issue of its own. A fix needs a log with permanent gaps.

**Test.** `keeps_the_certified_blocks_of_a_backup_that_ends_below_a_pruned_one` is expected to fail.
