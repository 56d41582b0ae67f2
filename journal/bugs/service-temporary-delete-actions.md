# Delete actions between temporary tables failed their block on every replica

Found by a model developer before the release, by reading the cleanup of temporary tables and by generating random schemas. All services stayed `failing`.

`DROP TABLE` runs delete actions, and foreign keys cannot be disabled within a transaction.

| Cause | Fix | Test |
|---|---|---|
| In a cycle, `SET NULL` or `SET DEFAULT` violated a `NOT NULL`, `CHECK` or `UNIQUE` constraint | The authorizer ignores those updates during the cleanup | `test_cycle_of_temporary_tables_is_dropped_with_any_delete_action` |
| An action did not compile, because another parent of its table was already dropped | An empty table with the referenced keys replaces that parent until the cleanup ends | `test_temporary_table_with_a_recursive_cascade_is_dropped_after_its_other_parent` |

Of 6,000 random schemas with up to four tables, 1,599 failed before, and none does now. The cycle passes on real processes.

**Cost.** None measured. Both steps run only for tables that the ordinary drops leave.
