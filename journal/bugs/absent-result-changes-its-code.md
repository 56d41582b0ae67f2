# `not_found` became `pruned` or `unavailable` after a restart

A model tester found it with a service that gives no results, and a rolling restart.

**Cause.** The blocks without results were only in memory. A member with an empty store also never published how far its service was, so a follower waited for ever.

**Fix.** `resultless.slots` has a bit per such block, and the members state it in their [holdings](../result-holdings.md).

A follower ignores that its own service gave no results. Another model tester had found that it denied results which the members prove.

**Cost.** One unsynced write of 40 bytes per block with messages and without results. Blocks from before this change have no bit, and are `pruned`.

**Tests.** `resultless_blocks_are_remembered_only_in_their_history`, `follower_whose_service_gives_no_results_serves_those_of_the_members` and `test_results_below_many_gaps_are_copied_and_the_gaps_outlast_a_restart`.
