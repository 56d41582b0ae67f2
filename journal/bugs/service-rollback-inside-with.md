# A query that called `rollback` inside `with database:` was unavailable

Found by a model tester of the fixes, before the release. The query failed with "no such savepoint: service_block".

**Cause.** The rollback to the query's savepoint removed the savepoints of the open `with` blocks.

**Fix.** `rollback` recreates one savepoint per open block.

**Cost.** None.

**Test.** `test_query_can_roll_back_inside_with_blocks`. The tester's case passes on real processes.
