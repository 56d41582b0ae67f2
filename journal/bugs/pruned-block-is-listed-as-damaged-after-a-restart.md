# A restart during a backfill listed pruned blocks as damaged

Found by a model tester's record of client calls, after a power loss. The blocks were ones that the member had pruned and was fetching again.

**Cause.** A start takes an index entry that points into the newest segment of the earlier log as the trace of a damaged record. A power loss can undo the unsynced hole that pruning leaves in that index. An emptied earlier log starts at the same position again, so the entries of pruned blocks pointed there too.

**Fix.** An entry that overlaps an intact record is ignored.

The cause was derived by reading, and the test imitates the power loss. The tester's run was not repeated.

**Cost.** A second scan of that segment, if it has such entries.

**Test.** `entry_of_a_pruned_block_is_no_damage_in_a_new_earlier_log`, which fails with `stale_entry_is_damage` planted.
