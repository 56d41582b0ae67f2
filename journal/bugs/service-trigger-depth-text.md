# With SQLite 3.54, a deep recursion stopped every service

Found by a model tester of the clients, on real processes: one message deleted a chain of 1,100 rows with `ON DELETE CASCADE`.

**Cause.** The library recognizes that error by its text, which differs in that version.

**Fix.** The connection gives the error the earlier text, so both versions return the same result. It has no cost.

**Test.** `test_trigger_depth_error_of_a_later_sqlite_has_the_same_result`. The tester's case passes on real processes.

With 3.54.1 the tester also saw 15 tests of column defaults fail. They were not examined. The package's README now requires one SQLite version for all members, and names the tested one.

**Later.** [They were examined](../service-sqlite-versions.md), and members now compare their versions.
