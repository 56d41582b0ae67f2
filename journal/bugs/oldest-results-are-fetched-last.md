# A follower lost results that the members still had when it returned

A model tester found it. After an outage of 48 of 60 s of retention, on a link of 2.5 times the load, the only archive lacked a fifth of the outage's results, and was `healthy`.

**Cause.** The reconciler took the highest window first, while the members prune upward. The report of missing results covered only what a source still claimed.

**Fix.** One of four jobs takes the highest new window. The others take the lowest that a pruning holder still claims, at members and followers. At most one of those is a retry, so results that nobody can supply do not starve the rest.
A follower accumulates the indexes that `f + 1` members list or sign and that it lacks, and stores the overdue ones in `missing-results.json`.

**Limit.** Of a service with over 256 gaps, it learns an older result only when it inspects that window. It remembers 1,024 ranges.

**Tests.** `results_that_the_holders_prune_first_are_fetched_right_after_the_newest` and `test_follower_stays_degraded_after_the_members_have_pruned_a_result_that_it_lacks`.
