# Snapshots and id runs of an abandoned history survived a recovery

Found by a model tester of backups and recovery. A model tester of storage found it too. Saved messages were answered as `expired`, and all four services returned a value that the log did not contain.

**Cause.** Both kinds of file are identified by height, and a recovery reuses heights. Only one of three paths deleted snapshots, and none deleted id runs.

**Fix.** An import replaces `ids/` and `snapshots/`, and copies no snapshot above the certified height. On a disk that keeps its log, `apply_plan` first deletes
the files above the shared blocks.

**Test.** `deletes_the_snapshots_of_the_heights_that_the_recovery_reuses` and `deletes_the_id_runs_of_the_heights_that_the_recovery_reuses`.
