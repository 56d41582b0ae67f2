# A recovery left services without the snapshot above a damaged block

A model tester of disks found two cases. If the longest backup was an archive with an old damaged block, `plan` ignored another backup's later snapshots and advised discarding the log. And a disk that already had a
prefix of the log got the damaged block from `apply`, but no snapshot, so its service never became ready.

**Cause.** Both steps looked for a snapshot only in place of pruned blocks.

**Fix.** A merge takes the newest snapshot with a service's state from another backup, if the longest lacks a block above its own. `apply` copies the backup's later snapshots to a disk that will lack a block above its own.

**Cost.** A merged copy, or the space of those snapshots, in these cases.

**Test.** `takes_the_service_snapshot_above_a_damaged_block_from_a_shorter_backup` and `gives_a_disk_with_a_prefix_of_the_log_the_snapshot_above_a_damaged_block`.
