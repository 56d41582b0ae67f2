# A restore reverts an initial trigger that messages recreated under 66b9789

Found by a model tester of the clients and services. Messages recreated a trigger of `schema` with another body or in another order. After the upgrade, two services were reset, gave other results, and all diverged. A reset under 66b9789 also lost such changes.

**Cause.** `list_released_changes` reports only missing and additional triggers, so snapshots omit the change.

**Open.** A row id above that of the progress table shows the recreation, but a restore under 66b9789 also recreated every trigger. A wrong guess stops all services at the upgrade, and no fix was attempted.

**Test.** `test_restore_keeps_an_initial_trigger_that_a_message_recreated_in_a_released_database` is an expected failure.
