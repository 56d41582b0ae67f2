# A follower served a result that its signers had withdrawn

Found by a model tester. A follower copied a result of `f + 1` wrong services. They withdrew it, and at most `f` members with the right one were up, so the follower kept serving it.

**Cause.** A member's answer did not tell a withdrawn result from one that it never had, and only other roots made the follower suspend its copy.

**Fix.** `StoredRoots` names the withdrawn heights. At a follower a withdrawal counts like another root, unless `f + 1` members still state the copied one; otherwise the suspension would end and begin again.
`f` members still suspend nothing.

**Cost.** A follower also asks the linked members that claim no results.

**Tests.** `follower_stops_serving_a_result_that_its_signers_have_withdrawn_while_right_members_are_down`, which fails with `follower_serves_withdrawn_results` planted, and
`follower_keeps_a_result_that_f_members_withdraw_or_that_f_plus_one_still_state`.
