# `recovery apply` set aside the only complete history without saying so

Found by a model tester of storage and recovery. A member without `retention_s` had been down for longer than the others' retention. After `apply` it answered
`pruned` for index 0, and its log was in a directory that no output named.

**Cause.** `apply` replaced any log that the backup could not extend, whatever the member's retention.

**Fix.** As in a state sync, a member without `retention_s` refuses to replace a log that starts below the backup. `apply` prints each replaced log.

**Cost.** The operator of such a member must set `retention_s` and repeat the command. The member keeps its vote.

**Test.** `keeps_the_blocks_of_a_disk_that_the_backup_lacks`. The refusal was later removed: `apply` [keeps those blocks below a gap](../union-of-backups.md).
