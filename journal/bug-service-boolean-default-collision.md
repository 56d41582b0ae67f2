# Writing a boolean default violated a UNIQUE index

Found by a model tester of the clients and services, before the release. After `ADD COLUMN name TEXT DEFAULT TRUE`, an earlier row reads the integer 1 and a new one the text `'1'`, so a UNIQUE index accepts both.
Upgraded services with such rows exited at every start, and a message that created them failed its block.

**Cause.** `store_boolean_defaults` converts the integer with an `UPDATE`, which is subject to constraints.

**Fix.** `UPDATE OR IGNORE` leaves such a row unchanged. Test: `test_boolean_default_that_collides_in_a_unique_index_fails_no_start_or_block`.

**Open.** A snapshot with both rows cannot be restored, because no `INSERT` stores an integer in a text column. Changing or deleting one row would be a guess, so it was not attempted.
Expected failure: `test_restore_keeps_a_boolean_default_that_collides_in_a_unique_index`.
