# One window that a source could not supply ended a follower's backfill

Found by a model tester whose upstream claimed a few blocks without a proof. The follower repeated that window for ever, and fetched none of the 514 blocks below it.

**Cause.** A failure ended the source's turn, and each round began at the same height.

**Fix.** A round skips the failed height, and twice as many after each further failure, but never more than half of the remaining range. Later rounds get what was skipped needlessly.

**Tests.** `follower_fills_a_gap_upward_and_around_heights_that_its_source_refuses` and `rounds_obtain_all_heights_around_a_run_that_the_source_cannot_supply`.
