# A recovery appended a whole archive to the log of a lagging, pruning member

Found by a model tester of the fixes, on real processes. A member with `retention_s` was down during the load. `recovery apply` extended its log beyond `max_disk_bytes`, so it never voted, and the group had no quorum.

**Cause.** Only an import used `retention_s`. A log that the backup could extend got every later block, and no snapshot that would allow pruning.

**Fix.** If a log ends more than one block below the first retained block, `apply` imports the retained blocks and the snapshots, as it does from a pruned backup.

**Cost.** The old log stays in `replaced-log-N` until the operator deletes it; it does not count against `max_disk_bytes`. The member's service restores a snapshot instead of replaying the omitted blocks.

**Test.** `gives_a_lagging_pruning_member_only_the_retained_blocks_of_an_archive`.
