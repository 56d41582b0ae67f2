# The Python library leaked 88 bytes per written row

A model found it while it measured the [restore check](../restore-check.md), which added 279 MB for 3 million rows. In 0b23896e, a service leaked as much for each row that a block wrote, and for each row of a restore.

**Cause.** A `sqlite3` connection keeps a weak reference to each cursor, and only its method `cursor` removes the dead ones. `run_statement` constructed its cursors directly,
and nothing calls that method on the connection that reads the committed rows for the digest.

**Fix.** `run_statement` calls the method. The check of 3 million rows now adds 6 MB.

**Cost.** None.

**Test.** `test_blocks_and_restores_keep_no_memory_per_row`.
