# A follower that was the only archive lost the race against the members' pruning

Found by a model tester. After an outage just beyond `retention_s`, on a link of twice the load, it lost 140 to 300 of the 5,000 messages that the members still held.

**Cause.** Followers sent no inventories, so [the pin](../racing-the-pruning.md#the-pin) did not cover them.

**Fix.** `GetInventory` carries the first height whose block or results the follower lacks. Each process replaces its own statement, so the pin follows its progress. A first version kept the lowest statement for up to two minutes,
as for members, which delayed pruning long after the follower had caught up.

That case now loses none, in one run.

**Cost.** Any reader can double a member's retention while its disk has spare space. Without that space there is no pin, and the head no longer pauses for the gap.

**Tests.** `members_keep_the_gap_of_a_follower_whose_link_only_has_the_rate_of_the_log`, which fails with `follower_pins_no_history` planted, and `follower_replaces_only_its_own_statement`.
