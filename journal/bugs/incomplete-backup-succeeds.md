# `backup create` succeeded without the snapshots, or without an observer's messages

Found by a model tester of backups and recovery. After a recovery from such a backup every service stayed in `restoring`. An observer's backup had 0 of 300 messages.

**Cause.** A snapshot that was deleted during the copy was skipped, and nothing compared snapshots with the first height. A copy ends at the last sync,
which a replica requested only for a signature.

**Fix.** All snapshot files are opened before the first is copied, and verification fails if no snapshot covers the pruned blocks. The writer syncs a final block
after one second without a request.

**Cost.** At most one more sync per second, on a replica that does not sync otherwise.

**Test.** `reports_a_pruned_log_that_no_snapshot_covers` and `copies_the_blocks_of_a_writer_that_requests_no_sync`.
