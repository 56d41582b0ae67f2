# `ADD COLUMN name TEXT DEFAULT TRUE` changed the digest after a restore

Found by a model tester of the clients and services.

**Cause.** SQLite gives the earlier rows the integer 1, without the column's affinity. A restore inserts that value, which makes it text. Of 102 combinations of a type and a default, only
`TEXT` with `TRUE` or `FALSE` differed.

**Fix.** The block that adds such a column writes its values, while the service's triggers are dropped.

**Test.** A case of `test_schema_change_of_a_message_is_part_of_the_state`.

**Second find.** A model tester of services reached the same state through `schema`, a database of `66b9789`, and a table that one block drops and builds again with the same text. The values are now written
when a database is created or upgraded, and for every table whose digest a schema change recomputes. An upgraded service with such rows has the digest of a restored one, and not that of a `66b9789` service that never
restored, so these services must be upgraded together. `test_restore_keeps_a_boolean_default_of_a_text_column` shows the three cases.
