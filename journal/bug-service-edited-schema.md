# A message changes an object after `schema` was edited

Found by a model tester of the recent fixes, in three cases.

- A message rebuilds an index while only some services run an edited `schema`, and those diverge. The record is the difference from the running `schema`, so only they write a row.
  The fixes for a rebuilt index caused this. They were kept, because their own triggers last for ever after an edit, and this one only during its deployment.
- `schema` gains an index, and a message renames its column. A restore then fails to create the index, which the record lacks.
- The whitespace of a table in `schema` is edited, and a message alters the table. A service that replays the log diverges, because the record has the table's local text.

**Open.** No fix was built. Recording every recreated object, even with its initial text, would fix the first case. But a database of 66b9789 does not show such a rebuild, so a replay would diverge from it.
Skipping an index that a restore cannot create would fix the second, but also drop a UNIQUE index whose column a message renamed under 66b9789.

**Test.** Expected failures: `test_rebuilt_index_keeps_the_digests_equal_while_an_edited_schema_is_deployed`, `test_restore_keeps_a_renamed_column_whose_index_the_schema_gained` and
`test_altered_table_keeps_the_digests_equal_if_the_schema_has_other_whitespace`.
