# A follower lost most of the history that the members still held at its start

Found by a model tester whose follower was the only archive, and returned just after the members had pruned its next block. On a link of twice the load, 1,804 to 2,350 of about 5,020
messages that every member held at its start ended up pruned everywhere.

**Cause.** The backfill fetched the highest window first, while the members pruned upward. It also asked one source at a time, so a silent member cost 5 s at each of three steps.

**Fix.** The backfill starts at the lowest height that a pruning member claims, asks all sources for their inventories at once, and leaves a slow source. The head pauses if only the whole link
outruns the pruning. [The design](../racing-the-pruning.md) has the options.

**Cost.** On a link of less than about twice the load, the follower is `catching_up` until it has copied what the members hold.

**Tests.** `follower_fills_a_gap_upward_and_around_heights_that_its_source_refuses`, `heights_that_members_prune_next_come_first_and_from_the_preferred_source`,
`slow_source_is_used_last_even_if_it_claims_lower_heights` and `head_pauses_only_if_that_lets_the_backfill_outrun_the_pruning`.
