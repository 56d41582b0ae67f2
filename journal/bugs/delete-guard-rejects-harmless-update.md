# The delete guard rejected an UPDATE that corrupts nothing

A model tester of services found it on real processes. A table has a composite key, an index, a BEFORE DELETE trigger with `RAISE(IGNORE)`, and a BEFORE UPDATE trigger that deletes
other rows of that table. `66b9789` applies an UPDATE of it. The guard rejected it, so the service was `diverged` in a rolling upgrade or a later replay.

**Cause.** `DeleteTracker` counts every suppressed delete between a row's BEFORE and AFTER UPDATE events, and cannot tell a trigger's delete from that of a `REPLACE`.

**Fix.** If a trigger has a `DELETE FROM` that table, or the table has `ON DELETE CASCADE`, the guard marks the table instead of aborting, and the integrity scan decides.
It reads the current schema at that moment, so a trigger or a rename of the same block counts.

**Cost.** A block in which such an UPDATE suppresses a delete scans the table once. If a later message of that block corrupts an index, each message between them scans it too.
In such a table, a corrupting UPDATE always rejects its message, so the service cannot catch the error.

**Test.** `test_update_whose_own_trigger_runs_an_ignored_delete_is_accepted` and `test_scan_tells_a_nested_ignored_delete_from_that_of_a_replace`.
About 2,400 random histories with such a trigger left no corrupt index. They found `service-upsert-on-corrupt-index.md`.
