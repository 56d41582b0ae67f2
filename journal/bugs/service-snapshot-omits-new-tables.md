# `stockade-service` left tables that a message created out of snapshots and the digest

Found by a model tester of services. After resets, `f + 1` members answered `absent` for a stored value.

**Cause.** Tables and columns were read once, at the start.

**Fix.** A block that changes the schema stores the changed objects as rows of `stockade_schema`, and sums the changed tables
again. That table is empty for a fixed schema, so those digests and snapshots equal the ones of 66b9789. Refusing the statements
was not chosen: a client's payload would then have stopped the group. State that a snapshot cannot hold, such as an attached
database, is refused.

**Test.** `test_schema_change_of_a_message_is_part_of_the_state`, `test_state_that_snapshots_would_omit_fails_the_block`, and the
tests of a released database in `test_sql.py`.
