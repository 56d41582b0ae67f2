# A writing query made the next block hash every table

Found by a model tester of the fixes, before the release. Beside queries that wrote 3 MB, a block on 1,500,000 rows took 10 s.

**Cause.** The query's cache spill restarted a checkpointed WAL. That changes `PRAGMA data_version`, like the write of another process.

**Fix.** The connection of writing queries does not spill pages of `main`. Reading `data_version` again after the query was not chosen, because it could miss another process's commit.

**Cost.** The pages of `main` that a query writes stay in memory until it returns.

**Test.** `test_query_that_writes_more_than_the_page_cache_causes_no_hashing`.
