# `recovery plan` did not mention the intact blocks after a gap in another backup

Found by a model tester of the operator's tools, on real processes. The plan selected a shorter backup, and `sign` then asked for a plan with the backup that it had already been given.

**Cause.** `Omitted` counted only blocks below the selected backup's certified height.

**Fix.** It also counts the intact blocks above the plan, and both commands name the next step. `sign` still refuses that disk, so that an operator decides to discard those blocks.

**Cost.** None.

**Test.** `counts_the_intact_blocks_that_follow_damage`.

**Second fix.** `plan` writes a merged backup that also has the blocks after the gap, so that disk signs, and `apply` moves its log to `replaced-log-1/`. The merged backup ties with the short one.
Ranking by the unverified blocks would let a hostile backup win every tie, so only the planner's own merge gets that preference. It costs a merged copy.
Test: `lets_a_disk_with_blocks_above_a_gap_sign_the_plan_of_a_backup_that_ends_in_the_gap`.
