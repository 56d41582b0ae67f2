# Rebuilding an index made services diverge if `schema` had other whitespace

Found by a model tester of the clients and services. A message created an index under 66b9789, and the operator added it to `schema` with other whitespace. After two services were reset, a message rebuilt an earlier index, and all diverged.

**Cause.** `list_differences` took every object at another position for changed, so the replica-local text of the untouched index entered the digest.

**Fix.** Only an object that follows a former successor counts as moved. Test: the case `by_value` of `test_rebuilt_index_keeps_the_digests_equal_if_the_schema_has_other_whitespace`.

**Open.** A message that rebuilds the differing index itself changes its text on only some replicas. The case `by_pair` is an expected failure. A fix must track the executed statements instead of comparing texts, and was not attempted.
