# A retry of a saved message got `busy`

Found by a model tester of the documented promises, 285 times in 25 runs. While a service was not current, its replica said `saved` to a lookup and `busy` to the retry.

**Cause.** The event loop refused submissions before the replica had consulted its deduplication table. The refusals for a full or stalled disk did the same.
Without a quorum, the code was `busy` although the cause was `no_quorum`.

**Fix.** Each of these refusals first asks `Protocol::find_refusal`, which knows duplicates, past expiries and whether the replica is ready.

**Tests.** `retry_gets_its_final_answer_while_the_service_is_down`, `new_message_is_unavailable_without_a_quorum_while_the_service_is_down`.
