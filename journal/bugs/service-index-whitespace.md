# Rebuilding an index made services diverge if `schema` had other whitespace

Found by a model tester of the clients and services. A message created an index under 66b9789, and the operator added it to `schema` with other whitespace. After two services were reset, a message rebuilt an earlier index, and all diverged.

**Cause.** `list_differences` took every object at another position for changed, so the replica-local text of the untouched index entered the digest.

**Fix.** Counting only an object that follows a former successor left one case: rebuilding the differing index changed its text on only some replicas. Now an object counts as changed if its row id or its text in `sqlite_schema` changed.
The view `stockade_sentinel` has the highest row id before each block, so SQLite reuses none. The authorizer was not used for this, because it also reports statements that are rolled back.

**Cost.** One more reserved name, and two statements per start, restore and block that changes the schema.

**Test.** `test_rebuilt_index_keeps_the_digests_equal_if_the_schema_has_other_whitespace` and `test_recreated_trigger_keeps_the_digests_equal_if_the_schema_was_edited`. Four real services were all `diverged` before the fix, and are `current` with it.
