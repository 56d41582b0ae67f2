# A temporary table with AUTOINCREMENT failed its block

Found by a model tester of the clients and services, before the release. All services stayed `failing`.

**Cause.** The cleanup after a message also dropped `sqlite_sequence`, which SQLite refuses.

**Fix.** It skips SQLite's own tables. Dropping a table deletes its sequence, so no state remains. It has no cost.

**Test.** `test_temporary_table_with_autoincrement_starts_at_one_in_each_message`. The tester's case passes on real processes.
