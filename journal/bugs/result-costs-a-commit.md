# A loop over the receipts of a batch lost its results

Found by a model tester of links. At the nominal load, `wait_for_result` took 41 ms instead of 2.4, so a loop over 4,000 receipts got `PrunedError` after 2,520 results.

**Cause.** Since the fix for removed members, each result needed an epoch check, which takes one commit.

**Fix.** The check fails only if a whole quorum of the known epoch is hostile. A result is immutable and any correct member's is true, so a quorum of equal results is as strong.
Both clients ask a quorum, and skip the check if all its members also state the client's epoch and signing id. A later epoch or a recovery therefore still causes a check.
After `f + 1` equal results, a client waits for the others only as long as its last check took, then runs a check, and asks the late members last.

**Cost.** A result takes `q` calls instead of `f + 1`, and no longer the `n` of a check. If no quorum agrees, as when one member is down and another has dropped the result, it still takes a check.

**Test.** `consecutive_results_need_no_epoch_check_each` in both clients, `equal_results_of_a_later_epoch_cause_an_epoch_check` and `test_result_without_a_quorum_of_the_known_epoch_needs_a_check`.
