# An idle group ended the pin of an archive's blocks

Found by a model tester, before a release. The only archive replayed at 0.7 times the log's rate, and lost 348 and 276 messages once the clients stopped.

**Cause.** The pin kept at most as many expired blocks as unexpired ones. An idle group makes one block per second, so that bound collapsed.

**Fix.** The bound is twice `retention_s` in block time.

**Test.** `keeps_a_bounded_number_of_blocks_for_a_bounded_time_while_space_is_spare`, which now has one unexpired block.
