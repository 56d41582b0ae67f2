# A restore changes which invalid view an error names

Found by a model tester's fuzzer, before the release: a restored state gave another result. Not run on real processes.

**Cause.** `ALTER TABLE ... RENAME` fails at the first view or trigger in `sqlite_schema` that references an absent table. A restore does not keep the creation order of views. With two invalid objects, a service that returns SQLite's error text has different results.

**Fix.** `normalize_schema` sorts the rows of `sqlite_schema` by type, and gives the views the order of a restore. Recording their order was rejected, because replicas that had restored a snapshot under 66b9789 can have another one.

**Cost.** A block that changes the schema parses it once more.

**Test.** `test_error_of_a_rename_names_the_same_invalid_view_after_a_restore`.

**Open.** A restore also creates the changed tables in the order of their names, which a query of `sqlite_schema` without `ORDER BY` shows. Sorting the live tables was rejected: a service that drops its first table would drop another one.
Recording new tables in their order of creation passed the open test, but made upgraded and replayed services diverge after two blocks had each renamed an initial table, which is commoner
(`test_upgraded_and_replayed_databases_agree_after_two_blocks_rename_initial_tables`). Recording every successor of a changed table, as with foreign keys, passed the open test and the others of `test_sql.py` except the random writes, which were not run.
It was not kept: after an edit of a later table in `schema`, an `ALTER TABLE` of the first table gave two digests, so services that agree now would be `diverged`.
Expected failure: `test_restore_keeps_the_order_of_tables_in_the_schema_table`.
