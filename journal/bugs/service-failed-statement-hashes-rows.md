# The rows of a failed statement were hashed

Found by a model tester of the fixes, before the release. An UPDATE of 240,000 rows that violated a CHECK took 9 s if the service caught the error and returned a result.

**Cause.** The BEFORE triggers log keys in memory, and only a `RejectionError` removed them.

**Fix.** A failed `execute` removes its keys, unless the statement or the schema has the word `FAIL`, which keeps partial writes.

**Cost.** Each statement reads the key count of every table that its block has written.

**Open.** The keys stay after `ROLLBACK TO`, including the completed statements of a failed `with database:`, and after a failed `executemany` or `executescript`. The digest is correct. A fix needs a key count per savepoint and per statement of a script, and was not attempted.

**Test.** `test_message_with_a_result_hashes_only_its_changed_rows`; its `ROLLBACK TO` case is an expected failure.
