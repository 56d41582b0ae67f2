# Writing a boolean default violated a UNIQUE index

Found by a model tester of the clients and services, before the release. After `ADD COLUMN name TEXT DEFAULT TRUE`, an earlier row reads the integer 1 and a new one the text `'1'`, so a UNIQUE index accepts both.
Upgraded services with such rows exited at every start, and a message that created them failed its block.

**Cause.** `store_boolean_defaults` converts the integer with an `UPDATE`, which is subject to constraints.

**Fix.** `UPDATE OR IGNORE` leaves such a row unchanged. Test: `test_boolean_default_that_collides_in_a_unique_index_fails_no_start_or_block`.

A snapshot with both rows could not be restored, because no `INSERT` stores an integer in a text column. A restore that meets one now removes the column's text affinity with `PRAGMA writable_schema`, inserts the rows, and puts the statement and the indexes back.
A last row marks a snapshot whose integers are kept. Without it they are converted, as in an upgraded database. One `UPDATE` converts all columns of a table, since SQLite also converts the unassigned ones, but does not check them.
Tests: `test_restore_keeps_a_boolean_default_that_collides_in_a_unique_index` and `test_restore_keeps_the_integers_and_the_constraints_of_a_text_column`. Two real services that were reset stayed `failing` before, and now become `current`.

**Cost.** A snapshot scans each table with such a column once more.

**Second find.** When a message updates another column of the earlier row, SQLite 3.40 converts the integer without checking or updating the index, and no restore can create that index.
A temporary trigger now aborts such an UPDATE, which rejects the message unless the service catches the error. The row can be replaced, deleted or given another value.
Test: `test_restore_keeps_a_colliding_boolean_default_after_an_update_of_another_column`.

**Third find.** The trigger is created at the end of the block that adds the column. Creating it after each message would take time for all objects per message, and would still miss one script.
A block in which a table lacked a guard now runs `PRAGMA integrity_check` on that table. If it has corrupted an index, it runs again with a check after each message, and rejects the responsible one.
`SQLITE_CORRUPT_INDEX`, which failed the block at every attempt, rejects the message only if the committed database is intact.
Cost: one scan of such a table in that block, and one per message if the block corrupts it. Other blocks run no check.
Tests: `test_restore_keeps_a_colliding_boolean_default_that_one_block_adds_and_updates`, `test_message_that_corrupts_an_index_and_then_deletes_its_rows_fails_no_block`, `test_index_that_is_corrupt_on_the_disk_fails_the_block_and_rejects_no_message`.
