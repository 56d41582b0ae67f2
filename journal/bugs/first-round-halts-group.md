# The first signing round of an abandoned recovery could halt the running group

Found by a model tester of backups and recovery. Anyone with the plan file posted its approvals, every member got a new incarnation, and nobody could vote.

**Cause.** The round signs ordinary approvals of a proposal that reinstates every member.

**Fix.** Under rules version 2, an approval that reinstates a quorum counts only in a block that a recovery created.

**Test.** `approvals_of_an_abandoned_recovery_plan_do_not_end_the_votes_of_a_running_group`.
