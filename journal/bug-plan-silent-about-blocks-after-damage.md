# `recovery plan` did not mention the intact blocks after a gap in another backup

Found by a model tester of the operator's tools, on real processes. The plan selected a shorter backup, and `sign` then asked for a plan with the backup that it had already been given.

**Cause.** `Omitted` counted only blocks below the selected backup's certified height.

**Fix.** It also counts the intact blocks above the plan, and both commands name the next step. `sign` still refuses that disk, so that an operator decides to discard those blocks.

**Cost.** None.

**Test.** `counts_the_intact_blocks_that_follow_damage`.
