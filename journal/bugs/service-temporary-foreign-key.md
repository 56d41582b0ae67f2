# Temporary tables with a foreign key failed their block on every replica

Found by a model tester of the fixes, before the release. A message left a temporary table that referenced another one, and all services stayed `failing`.

**Cause.** The library dropped temporary objects in order of creation. With foreign keys, `DROP TABLE` first deletes the rows, which violated the constraint.

**Fix.** Triggers are dropped first, and then the newest objects. A drop that violates a constraint is repeated after the others. Tables that remain form a cycle, and are dropped under `defer_foreign_keys`.

**Cost.** None measured. The remaining cycles are the subject of `service-temporary-delete-actions.md`.

**Test.** `test_temporary_tables_with_foreign_keys_are_dropped_without_effect`. The tester's case passes on real processes.
