# The delete guard rejects an UPDATE that corrupts nothing

A model tester of services found it on real processes. A table has a composite key, an index, a BEFORE DELETE trigger with `RAISE(IGNORE)`, and a BEFORE UPDATE trigger that deletes
other rows of that table. `66b9789` applies an UPDATE of it. The guard rejects it, so the service is `diverged` in a rolling upgrade or a later replay.

**Cause.** `DeleteTracker` counts every suppressed delete between a row's BEFORE and AFTER UPDATE events, and cannot tell a trigger's delete from that of a `REPLACE`.

**Open.** This is a regression of the guard, which stays because the corruption that it prevents failed all services. No fix has been tried. The integrity scan could decide for
a table with a BEFORE UPDATE trigger or a foreign key action.

**Test.** `test_update_whose_own_trigger_runs_an_ignored_delete_is_accepted` is expected to fail for BEFORE.
