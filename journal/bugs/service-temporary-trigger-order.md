# A temporary trigger could keep a row out of the digest

Found by a model tester of the fixes, before the release. After a temporary AFTER trigger with `RAISE(IGNORE)`, two restarts made all four services `diverged`.

**Cause.** SQLite fires temporary triggers in the order of a hash table, so the service's could precede the digest's. `RAISE(IGNORE)` and `FAIL` skip the later triggers and keep the row.

**Fix.** A table is summed again if a message creates a trigger on it, has a temporary object, and then runs a statement that may have resolved a conflict by `FAIL`, or contains `RAISE(IGNORE)`. BEFORE INSERT triggers on every table were not chosen, because every service would pay for them.

**Cost.** Such a block takes time for all rows of that table.

**Test.** `test_digest_covers_a_row_whose_temporary_trigger_skips_the_later_triggers`. The tester's case passes on real processes.
