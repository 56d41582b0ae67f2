# A restore changes which invalid view an error names

Found by a model tester's fuzzer, before the release: a restored state gave another result. Not run on real processes.

**Cause.** `ALTER TABLE ... RENAME` fails at the first view or trigger in `sqlite_schema` that references an absent table. A restore does not keep the creation order of views. With two invalid objects, a service that returns SQLite's error text has different results.

**Open.** No fix was attempted. Snapshots would have to record that order, which changes the digest.

**Test.** `test_error_of_a_rename_names_the_same_invalid_view_after_a_restore`, an expected failure.
