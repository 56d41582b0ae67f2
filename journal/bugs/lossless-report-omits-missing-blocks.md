# A signer read "Lost: no message with a receipt" although blocks were missing

Found by a model tester who recovered randomly damaged disks. The line is about the end of the log. Only `plan` and `apply` named damage, and only an archive's `apply` named a gap.

**Fix.** Every report of a plan has `missing_ranges`, and its text has a line `Missing`.

**Test.** `recovered_archive_serves_a_backup_that_ends_below_the_pruned_log`.
