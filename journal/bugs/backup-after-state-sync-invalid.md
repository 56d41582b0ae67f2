# The backup of a replica that had just restored a snapshot was called invalid

Found by a model tester of the operator tools. `recovery plan` refused all backups because of that one, with a message that accused an honest member.

**Cause.** The checkpoint of such a log is above its newest certified block, and verification compared the two.

**Fix.** Opening such a backup fails with an error that names this state, and `plan` skips it with a warning. No log can be continued from it, since no certificate covers its checkpoint.

**Cost.** The plan does not take retained blocks from that backup.

**Test.** `does_not_report_the_backup_of_a_just_restored_snapshot_as_invalid`.
