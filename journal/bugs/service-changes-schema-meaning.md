# `stockade-service` silently changed what a schema means

Found by a model tester of publicly known failures. `PRAGMA foreign_keys = ON` had no effect, and a trigger that updates its own
row failed every block that fired it.

**Cause.** The schema ran once, inside a transaction. The library needs recursive triggers to see the rows that `REPLACE` deletes.

**Fix.** The schema's pragmas apply to every connection. A database of 66b9789 with that pragma is refused, since foreign keys would
change the results of stored messages. Triggers stay recursive for the same reason. A trigger without `WHEN` that fires itself is
refused at the start, unless the schema asks for recursion. A cycle through several triggers is not detected.

**Test.** `test_pragma_of_the_schema_holds_after_a_restart_and_a_restore` and `test_schema_whose_meaning_would_change_is_refused`.
