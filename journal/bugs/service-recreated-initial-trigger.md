# A restore reverts an initial trigger that messages recreated under 66b9789

Found by a model tester of the clients and services. Messages recreated a trigger of `schema` with another body or in another order. After the upgrade, two services were reset, gave other results, and all diverged. A reset under 66b9789 also lost such changes.

**Cause.** `list_released_changes` reported only missing and additional triggers, so snapshots omitted the change.

**Fix.** A row id above that of the progress table shows a recreation, but a restore under 66b9789 also recreated every trigger, on only some replicas. So such triggers are recorded only if one
differs from `schema` in its tokens, or in its order among the triggers of its table. Whitespace, comments and case do not count. Triggers that a renamed table or column rewrote in place are recorded too.

**Cost.** If the tokens or the order of a trigger were edited in `schema` without a message, a database that kept the earlier trigger and restored a snapshot under 66b9789 has the same rows in `sqlite_schema` as one whose message recreated it.
It records the earlier trigger, and is `diverged` from those that restored none. The changelog says to revert such an edit, which had no effect on existing databases.

**Test.** `test_restore_keeps_an_initial_trigger_that_a_message_recreated_in_a_released_database`, `test_upgraded_restored_and_replayed_databases_fire_the_same_triggers` and `test_trigger_that_was_edited_in_the_schema_does_not_change_the_digest`.
With four real replicas and two resets after pruning, all services were `diverged` before the fix, and are `current` with it.
