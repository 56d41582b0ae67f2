# An index on a service's own SQL function made every later snapshot impossible to restore

A model tester found it on real processes. `apply_message` created a function, and a message indexed it. The log was pruned, and a reset service stayed `failing` with "no such function".

**Cause.** A restore creates the objects before any message has run on its connection, and a service had no way to prepare one.

**Fix.** `Service.prepare_connection` receives every connection, also those that read `schema`, the committed state and snapshots.
A service without it fails the [restore check](../restore-check.md), so its replica is `degraded` and nothing is pruned. With it, the snapshots of 0b23896e restore too.

**Siblings.** A `CHECK`, a partial index or a generated column with such a function, and the service's own collation on a column, an index or a primary key.

**Cost.** Such a service must add the method before its group prunes again.

**Tests.** `test_prepared_function_and_collation_survive_a_restore`, and on processes `test_log_is_pruned_only_behind_a_snapshot_that_a_reset_service_restores`.
