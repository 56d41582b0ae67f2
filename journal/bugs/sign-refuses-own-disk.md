# `recovery sign` refused the disk from whose backup the plan was made

Found by a model tester of backups and recovery. The only survivor had been killed while it caught up, and the error asked for the backup that was given.

**Cause.** Final blocks without a certificate are in no plan, but the disk was required to hold nothing beyond the plan.

**Fix.** Such blocks no longer prevent signing, but the disk does not count as intact. `apply` moves its log to `replaced-log-N/`.

**Test.** `recovers_the_disk_whose_backup_ends_with_uncertified_blocks`.
