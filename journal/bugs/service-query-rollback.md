# A query could not call `rollback` or set `PRAGMA query_only`

Found by a model tester of the clients and services, before the release. Such queries worked under 66b9789, and were `unavailable` after the upgrade.

**Cause.** Queries had the restrictions of messages.

**Fix.** In a query, `rollback` returns to a savepoint at its start, and `query_only` holds until its end. The statement `ROLLBACK` and other pragmas stay refused, as the upgrade steps say.

**Cost.** One savepoint per query.

**Test.** `test_query_can_roll_back_its_writes_or_forbid_them`. Both of the tester's cases pass on real processes.
