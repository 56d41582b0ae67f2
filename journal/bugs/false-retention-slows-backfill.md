# One false claim of pruning slowed an archive's backfill

Found by a model tester. A new archive copied from the only other one at 40 blocks/s instead of 700, because one hostile member stated that it was about to prune the next block.

**Cause.** A regression of [the sweep](../racing-the-pruning.md), whose windows are short near the pruning. With at most `f` claims it believed the longest distance, although all could be false, and each window waited for that member's listing.

**Fix.** Only `f + 1` claims shorten a window.

**Cost.** Blocks that at most `f` correct members still hold are fetched in whole windows, and rely on those members' pins.

**Test.** `only_f_plus_one_claims_of_pruning_shorten_a_window`.
