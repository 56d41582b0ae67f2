# The rows of a failed statement were hashed

Found by a model tester of the fixes, before the release. An UPDATE of 240,000 rows that violated a CHECK took 9 s if the service caught the error and returned a result.

**Cause.** The BEFORE triggers log keys in memory, and only a `RejectionError` removed them.

**Fix.** A failed `execute` removes its keys, unless the statement or the schema has the word `FAIL`, which keeps partial writes.

**Cost.** Each statement reads the key count of every table that its block has written.

**Savepoints.** The connection now stores the key counts at each `SAVEPOINT`, and `ROLLBACK TO` restores them, which covers a failed `with database:`. A statement that may change the savepoints in any other form makes it forget them, so it removes no key of a kept write.

**Open.** The keys stay after a `ROLLBACK TO` within `executescript`, and after the failed statement of `executemany` or `executescript`. The digest is correct. `sqlite3` shows the statements of those calls only to a trace callback, which the service may set.

**Test.** `test_message_with_a_result_hashes_only_its_changed_rows`, `test_rollback_to_an_inner_savepoint_of_the_same_name_keeps_the_earlier_keys`.
