# An ignored delete of a REPLACE corrupts a UNIQUE index

Found by a model tester's fuzzer, before the release: a restored state gave other results and another digest. Not run on real processes.

**Cause.** With `PRAGMA recursive_triggers = ON`, an UPDATE resolves a conflict by REPLACE, and a BEFORE DELETE trigger keeps the other row with `RAISE(IGNORE)`. SQLite 3.40.1 then stores the duplicate, and `PRAGMA integrity_check` reports a non-unique entry. Plain `sqlite3` does the same without this library. A restore replaces one of the two rows.

**Fix.** A table with a composite primary key, a DELETE trigger and a UNIQUE index gets a temporary trigger that looks for a duplicate after each updated row. It aborts the statement, and rejects the message unless the service catches the error.

**Cost.** Two lookups per UNIQUE index and updated row of such a table.

**Test.** `test_update_keeps_the_table_intact_if_a_trigger_ignores_the_delete_of_a_replace` and `test_update_that_would_duplicate_a_unique_value_rejects_only_its_message`.
A comparison with 66b9789 on 3,000 random schemas found a false refusal for a nested `COLLATE`, and a missed duplicate in a table named `new`. Both are fixed, and it now finds neither kind.
Test: `test_update_is_refused_only_for_a_duplicate_in_the_collation_of_the_index`.

**Second find.** A model tester of the fixes updated 1,000 of 50,000 rows of a table with a partial UNIQUE index, which took all services down for 60 s.
The check used a range, to which the planner preferred an index on a column of the predicate. It now uses an `IN` with one value, which is estimated like an equality, and the case takes 0.05 s on real processes.
A `likelihood` on the range was not kept, since three other schemas scanned with it. Test: `test_unique_guard_scans_no_table`.

**Third find.** With `PRAGMA legacy_alter_table`, a rename left the old table name in the check, and the next UPDATE stopped all services. The check now exists only for a DELETE trigger with `RAISE(IGNORE)`; SQLite itself refuses a row that a trigger inserts again or moves.
The tester's case passes on real processes.
Tests: `test_table_with_a_delete_trigger_can_be_updated_after_a_legacy_rename` and `test_unique_guard_exists_only_for_a_trigger_that_can_keep_a_deleted_row`.

**Fourth find.** A model tester's fuzzer corrupted the index in two more ways, in process only. The check was not created if the `RAISE(IGNORE)` was in a view; it now is, also for a constraint.
It also missed a duplicate if the index repeats its last term, because the equality on the first occurrence constrained both index columns. Every term now uses the `IN`.
Cost: if a view or constraint has `RAISE(IGNORE)`, any DELETE trigger enables the check, whether or not it uses that object.
Tests: `test_unique_guard_covers_a_trigger_that_uses_an_object_with_raise_ignore` and `test_unique_guard_covers_an_index_that_repeats_a_term`.

**Remaining triggers.** If the conflict is in the primary key, SQLite overwrites the kept row and leaves its index entries. Three more temporary triggers now track whether another row still has the new key, and the check aborts if so.
The block that creates the objects is checked as in `service-boolean-default-collision.md`. With `legacy_alter_table`, the guards exist, are dropped before a rename, and that block is checked likewise.
Of 3,000 random histories of such statements, 347 corrupted an index and 18 failed a block before, and none does now.
Cost: such a table has one more lookup per changed key, and a function call per deleted row. Overwriting a kept row is also refused if both rows have the same indexed values.
Tests: `test_update_of_a_primary_key_keeps_the_index_intact_if_a_trigger_ignores_the_delete_of_a_replace`, `test_update_of_a_primary_key_is_refused_only_if_it_overwrites_a_kept_row`,
`test_corrupting_update_in_the_block_of_its_trigger_rejects_only_its_message`, `test_corrupting_update_is_rejected_in_and_after_the_block_of_a_legacy_rename`.

**Fifth find.** A model tester renamed the table or an indexed column and updated it in one block, on real processes. The check took the rewritten index for a dropped one, and no snapshot could be restored.
Every block with a rename now checks the guarded tables. Test: `test_corrupting_update_is_rejected_in_the_block_of_a_rename`.

**Sixth find, and the current guard.** A model tester halted all services with an index on `NOT NULL` columns, on real processes: the new entry replaces the kept row's, so the count in that index was 1.
The duplicate query and the key trackers are removed. The guard now pairs the BEFORE and AFTER events of deletes, and aborts an UPDATE during which one was suppressed. It reads no index and names no column, so it survives renames.
SQLite itself refuses a trigger that undoes the delete. A scan decides if the events are ambiguous: an ignored nested update, `FAIL` in a foreign key action, or a temporary trigger, whose firing order is replica-local.
The scan also covers a table that is renamed after its trigger was dropped, and a view with `RAISE(IGNORE)` that one block creates and drops.
Cost: two function calls per updated or deleted row of a guarded table. An UPDATE whose own trigger or foreign key action runs an ignored delete in that table is refused too, although it corrupts nothing.
Tests: `test_replace_guard.py`. The earlier guard fails 3 of its 100 random histories; the current one passed those and 1,100 more. The tester's four cases pass on real processes.

**Open.** Finding a corrupting message took one scan per earlier message of its block. The messages before the block's first schema change or unguarded table are now skipped; a bisection of the others would change results, since it misses a corruption that a later message removes, and a replay would then diverge.
Test: `test_block_with_a_corrupting_message_does_not_scan_the_table_per_message`.
A replay rejects a corrupting UPDATE that 66b9789 applied, and diverges. The log does not say which release applied a block, and accepting the UPDATE would corrupt the index again.
Test: `test_replay_has_the_rows_of_a_corrupting_update_that_the_previous_release_applied`.
