# A message changes an object after `schema` was edited

Found by a model tester of the recent fixes, in three cases.

- A message rebuilds an index while only some services run an edited `schema`, and those diverge. The record is the difference from the running `schema`, so only they write a row.
  The fixes for a rebuilt index caused this. They were kept, because their own triggers last for ever after an edit, and this one only during its deployment.
- `schema` gains an index, and a message renames its column. A restore then fails to create the index, which the record lacks.
- The whitespace of a table in `schema` is edited, and a message alters the table. A service that replays the log diverges, because the record has the table's local text.

**Cause.** The record held properties that are replica-local after an edit: the whitespace of a statement, and the position of an index among the initial ones.

**Fix.** The record omits both. `normalize_schema` gives the database the whitespace and the order of a restored one when it is created or upgraded, and after each block that changes the schema.
An object that the database lacks and that no restore can create is recorded as dropped. An upgrade also records the objects that a rename rewrote under 66b9789.

**Cost.** `sqlite_schema` shows a message's statement on one line and without comments. A rebuilt initial index returns to its position, which can change which of two UNIQUE conflicts SQLite finds first.
While an edit that adds an index is being deployed, a message that drops or renames its table, or creates it with other whitespace, now makes the edited services diverge. Before, those stayed equal, but their snapshots or replays failed for ever.

**Test.** `test_rebuilt_index_keeps_the_digests_equal_while_an_edited_schema_is_deployed`, `test_restore_keeps_a_renamed_column_whose_index_the_schema_gained`,
`test_altered_table_keeps_the_digests_equal_if_the_schema_has_other_whitespace` and `test_restore_keeps_the_objects_that_a_rename_rewrote_in_a_released_database`.
A differential check ran 250 random histories of DDL and DML per row. A cell has the histories that differ from a continuous service, before and after the fix. No restarted service differed.

| History | Restored | Replayed | Still on the unedited `schema` |
|---|---|---|---|
| No edit | 1, 0 | 0, 0 | |
| Edited whitespace | 84, 0 | 148, 0 | 37, 0 |
| Gained index, which messages also create | 83, 27 | 153, 71 | 21, 133 |
| DDL under 66b9789 | 56, 25 | 75, 44 | |
| The same, and edited whitespace | 115, 25 | 146, 44 | 47, 0 |

**Open.** A message and an edit still must not change the same object. The digest of a fixed schema must equal that of 66b9789, so the record is a difference from `schema`.
A service whose `schema` lacks an index must record its creation, and one that was created with it sees no change. Only a digest without the record would be equal, and it would not cover the schema.
Expected failures: `test_replay_keeps_the_digests_equal_if_the_schema_gained_the_index_of_an_earlier_message`, and the rename in `test_changed_table_keeps_the_digests_equal_if_the_schema_gained_its_index`.

A model's review found that the fix covers only edits of whitespace and comments. After an edit of a keyword's case, of quotes or of a sort order, or the removal of an index, a message that changes that object still gives different digests.
Expected failure: `test_changed_object_keeps_the_digests_equal_if_the_schema_edited_or_lost_it`.

**Later.** [One schema](../service-schema.md) replaced these fixes and closed the open cases.
