# An ignored delete of a REPLACE corrupts a UNIQUE index

Found by a model tester's fuzzer, before the release: a restored state gave other results and another digest. Not run on real processes.

**Cause.** With `PRAGMA recursive_triggers = ON`, an UPDATE resolves a conflict by REPLACE, and a BEFORE DELETE trigger keeps the other row with `RAISE(IGNORE)`. SQLite 3.40.1 then stores the duplicate, and `PRAGMA integrity_check` reports a non-unique entry. Plain `sqlite3` does the same without this library. A restore replaces one of the two rows.

**Open.** No fix was attempted. An INSERT cannot restore the duplicate, and refusing such a trigger would stop services that never use REPLACE.

**Test.** `test_update_keeps_the_table_intact_if_a_trigger_ignores_the_delete_of_a_replace`, an expected failure.
