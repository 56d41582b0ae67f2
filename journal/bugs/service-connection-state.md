# The state of a service's connection differed after a restart

Found by a model tester of the fixes, before the release. Both were regressions of earlier fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restarted service returned another `cursor.lastrowid` | The library's own inserts set it, as did temporary tables of earlier blocks | Each transaction of a block starts with the value 1, as in 66b9789 | `test_last_row_id_does_not_depend_on_earlier_blocks_or_a_restart` |
| A service that sets `row_factory` once per connection stayed `failing` | A writing query used the connection of the messages, and its factories were reset afterwards | Writing queries have their own connection, and nothing is reset | `test_row_factory_that_is_set_once_per_connection_outlasts_a_writing_query` |

The tester's cases pass on real processes.

**Cost.** One insert per block, and one more connection. Like a reading query, a writing one no longer has the factories and SQL functions that `apply_message` has set. Its `total_changes` no longer counts the writes of the digest's triggers.
