# A member answered `pruned` for a result that another had or would compute

A model tester found it for a result whose only holder, an archive, was restarting. An earlier one had found it for a group's first results, which the other members had yet to recompute after a crash.

**Cause.** A member denied each index that no linked peer claimed, once a quorum had stated its claims. An old result is only on the archives, and a member with an empty store claimed nothing.

**Fix.** A read asks every member and upstream for its [holdings](../result-holdings.md). A missing answer, or a service that has yet to pass the block, gives `unavailable`.

**Cost.** While a member is down, a result that nobody has is `unavailable` instead of `pruned`. Each denial costs one round trip to every member.

**Tests.** `test_learner_neither_denies_nor_drops_a_result_of_a_departing_archive_that_is_down`, `first_result_that_other_members_have_yet_to_recompute_is_unavailable` and `provable_results_are_neither_denied_nor_released_and_every_read_ends`.
