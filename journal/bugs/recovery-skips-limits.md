# A recovery adopted parameters with which no replica started

A lead of a model tester of backups and recovery: after `recovery plan --parameter max_live_messages=1000000000`, every replica exceeded its memory limit.

**Cause.** Only `member propose` and `member approve` checked a new epoch against the limits.

**Fix.** `recovery plan` checks the parameters, and `recovery sign` the signer's limits, with the same functions. `backup create` now also locks its output
directory, so that a failing command cannot delete the backup of an overlapping one.

**Test.** `refuses_a_plan_that_the_members_could_not_run`.
