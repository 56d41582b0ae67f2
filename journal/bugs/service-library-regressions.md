# The fixes of `stockade-service`, `drain` and `fleet keygen` had regressions

Found by a model tester of those fixes, before the release.

| Symptom | Cause and fix | Test |
|---|---|---|
| A rejection with an unread cursor failed its block for good. Queries were stale at all members | The statement outlived the call, in a stored exception or on a reused reader. The service's cursors are now closed after each call | `test_unfinished_cursor_neither_fails_a_block_nor_keeps_an_old_state` |
| Snapshots of a `:memory:` database were empty | The second connection opened another database. It is refused | `test_database_in_memory_is_refused` |
| A restored service diverged at the next `ALTER TABLE`, and a trigger hid a table of its name | Changes were recorded by name, in the order of creation. They are now sorted by type and name | `test_restored_and_original_state_agree_after_another_schema_change` |
| A temporary table within one message failed the block | It was refused. It is now dropped after the message | `test_temporary_table_lasts_for_one_message` |
| With `PRAGMA user_version`, each snapshot made the next block sum all rows | The snapshot's connection wrote that pragma. Readers skip such pragmas | `test_snapshot_writes_nothing_to_the_database` |
| `drain` of a learner always failed | Only members get the others' claims, and a learner needs none | `learner_can_be_drained` |
| Two drains both failed beside a service outage | The decision to wait ignored members that lack a service | `one_of_two_simultaneous_drains_succeeds_beside_a_service_outage` |
| `fleet keygen` refused a rotated key | It read only the fleet's group file, and now also reads the replica's | `keygen_publishes_a_rotated_key_that_only_the_replicas_group_file_has` |
