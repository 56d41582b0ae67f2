# A recovery omits certified blocks that a gap separates from the longest backup

A model developer confirmed it with the recovery crate's fixture. An archive's backup ends at height 3, and the longest backup is pruned above that, so no backup has the blocks between them.
The older blocks have certificates that the recovered epochs verify, but the recovered log lacks them. `plan` prints `Omitted`, and the backup stays unchanged.

**Cause.** `select_sources` accepts a backup only if a summary links it to another source.

**Fix.** A log can have gaps, and a merge keeps every proven range; see [the union of backups](../union-of-backups.md). With one range per log, the gap would have been damaged records that no member can repair.

**Test.** `keeps_the_certified_blocks_of_a_backup_that_ends_below_a_pruned_one`, and `recovered_archive_serves_a_backup_that_ends_below_the_pruned_log` on real processes.
