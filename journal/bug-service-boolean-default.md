# `ADD COLUMN name TEXT DEFAULT TRUE` changed the digest after a restore

Found by a model tester of the clients and services.

**Cause.** SQLite gives the earlier rows the integer 1, without the column's affinity. A restore inserts that value, which makes it text. Of 102 combinations of a type and a default, only
`TEXT` with `TRUE` or `FALSE` differed.

**Fix.** The block that adds such a column writes its values, while the service's triggers are dropped.

**Test.** A case of `test_schema_change_of_a_message_is_part_of_the_state`.
