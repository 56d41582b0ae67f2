# A recovery from an archive that had joined by a state sync filled the pruning members

Found by a model tester of the fixes, on real processes. The restored members got the archive's whole log, exceeded `max_disk_bytes`, and never voted, although `plan` also had a pruning member's backup.

**Cause.** `plan` merged the confirmed snapshots of the pruning backup only if the longest backup started at height 1. This archive started later, with one snapshot, and pruning needs two.

**Fix.** `plan` merges them whenever that backup has pruned more than the snapshots of the longest allow, at any first height.

**Cost.** `plan` then writes a merged copy of the longest backup.

**Test.** `gives_a_pruning_member_only_the_retained_blocks_of_an_archive_that_restored_a_snapshot`.
