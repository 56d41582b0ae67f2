# A restarted service diverged after a temporary table with AUTOINCREMENT

A model tester of the fixes suspected it before the release. On real processes, a message that read `sqlite_sequence` was rejected only by a restarted service, which became `diverged`.

**Cause.** SQLite creates `temp.sqlite_sequence` on demand and refuses to drop it. The table, and the rows that a message inserted into it, lasted until the process ended.

**Fix.** The writing connection creates the table at its start, and deletes its rows after each message.

**Cost.** One `SELECT` per message once a service has written the table. The unqualified name now always means the temporary table, which affects only a service that creates and drops a rowid table in `main` within one block.

**Test.** `test_temporary_sequence_table_is_empty_in_each_message_with_or_without_a_restart`. The case passes on real processes.
