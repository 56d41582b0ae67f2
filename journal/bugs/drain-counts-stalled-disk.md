# `drain`, `member propose` and `doctor` counted a member whose disk had hung

Found by a model tester of the operator's tools. The member had sent no vote for 20 s, `drain` said safe, and the group stopped.

**Cause.** A member counted with up to 100 blocks without a vote, and the evidence of freshness was its delivered height, which keeps rising.

**Fix.** Both commands need the member's vote for a block that is as new as the command. `doctor` believes a member's own `sync_stalled`.

**Test.** `member_with_a_stalled_sync_is_not_counted_as_a_vote` and `counts_only_voters_with_the_history_that_are_not_draining`.
