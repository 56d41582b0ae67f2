# An only archive lost blocks that the others still held at its return

Found by a model tester, on real processes with a downlink of five times the load. The [upward sweep](archive-fills-gap-downward.md) had reduced the loss, but not ended it.

**Cause.** The members pruned whatever an archive was fetching, and a member cannot pause its head to free its link.

**Fix.** The archive states the first height that it needs, and the others keep [a bounded number](../racing-the-pruning.md#the-pin) of expired blocks for it.

**Cost.** A field in the inventory. While an archive is behind, or a hostile member says so, the members store up to twice their retention, as far as their space is spare.

**Tests.** `members_keep_the_gap_of_an_archive_whose_link_only_has_the_rate_of_the_log`, `archive_outruns_the_pruning_of_its_gap_beside_a_hostile_holder`.
