# A trusted restore withdrew right results

Found by a model tester. After `recovery apply`, `backup restore --allow-unverified-state` from a member that had once been repaired made the target answer `pruned` for proven results.

**Cause.** The backup's withdrawals were applied above the target's last *appended* result, and a restore *inserts* results.

**Fix.** They apply only above the highest result of either kind.

**Test.** `trusted_copy_withdraws_no_result_that_an_earlier_restore_has_added`.
