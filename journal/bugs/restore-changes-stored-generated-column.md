# A restore changed a STORED generated column

A model tester found it on real processes. A table had `envelope TEXT AS (json_object('data', body)) STORED`, and a row was inserted with `json('[1]')`.
A reset service had `{"data":"[1]"}` instead of `{"data":[1]}` under the same digest. It answered queries with that value, and a message that read it made it `diverged`.

**Cause.** Snapshots omit generated columns, and the restore computed them without the JSON subtype of the inserted value.

**Fix.** The [restore check](../restore-check.md) appends a correction row for each row whose restored value differs. Other snapshots keep their bytes, and all digests stay.

**Siblings.**
- Undoing the committed parts of a block is a restore too. The undo log now has the generated values.
- An index on `json_array(value)` has entries that no restore creates. The check fails such a snapshot.
- The model test found that deleting a row of such an index failed the block on every member, since the library took the error for a damaged disk.
  A reset used to cure that, and no longer could. `has_damaged_file` now excuses indexes with an expression, so the message is rejected.

**Cost.** An affected service's snapshots differ from those of 0b23896e, which cannot restore them. A member that has already restored a changed value keeps it until it is reset.
A member whose disk has lost an entry of an index with an expression rejects the message and is `diverged`, where it was `failing`.

**Tests.** `test_restore_keeps_the_values_of_a_stored_generated_column`, `test_undone_part_of_a_block_keeps_the_values_of_a_stored_generated_column`,
`test_snapshot_fails_until_a_message_drops_an_index_that_the_rows_do_not_determine` and `test_expressions_of_0b23896e_keep_their_outcomes_and_snapshot`.
