# The pin of history ended the pin of a snapshot

Found by a model tester, by reading. The expired blocks that a member kept took its spare space, and that ended both pins at once.

**Fix.** The snapshot's pin waits 5 s for the space that the other one frees. Ending the history's pin at three reserves was rejected: with `max_disk_bytes` it would then need three quarters of the limit to be free.

**Test.** `snapshot_pin_outlasts_the_lack_of_space_that_a_history_pin_has_caused`, which fails with `history_pin_ends_snapshot_pin` planted.
