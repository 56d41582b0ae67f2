# `pruned` for a result that two of four members held

Found by a model tester of the clients and the API. Two members had restored a snapshot, and a third was paused.

**Cause.** The answer of the fourth member counted toward the quorum of the refusal.

**Fix.** For results and queries, only refusals count. The call otherwise waits until its timeout.

**Test.** `result_that_one_member_serves_is_not_pruned_while_another_is_down`, and its counterpart in `test_failover.py`.
