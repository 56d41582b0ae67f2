# A temporary trigger made its block hash the whole table

Found by a model tester of the fixes, before the release. A `RAISE(ABORT)` guard, or a CHECK violation beside any temporary trigger, took 11 s on 1,500,000 rows.

**Cause.** Any `RAISE` and any error discarded the table's sum, although only `RAISE(IGNORE)` and `FAIL` can skip the digest's triggers.

**Fix.** The sum is discarded only after `RAISE(IGNORE)`, or after an error while the statement or the schema has the word `FAIL`.

**Cost.** A failed statement scans `sqlite_schema`.

**Open.** Those two cases hash the table even if no trigger was skipped. SQLite does not report skipped triggers, and a missed one gives a wrong digest.

**Test.** `test_message_with_a_result_hashes_only_its_changed_rows`; its `RAISE(IGNORE)` case is an expected failure.
