# `stockade-word-count` accepted another group's database

Found by a model tester of the clients. The service then skipped the messages up to that database's height.

**Cause and fix.** It stored no group id. It now stores the first one, and the replica of another group reports `foreign`.

**Test.** `test_database_reports_its_first_group`.
