# Latency stayed raised long after a fault

Found by a model tester of stress. After 8 s of CPU shortage the block interval stayed at 60 ms or more. After twelve short
partitions, p99 was 1.28 times the baseline for two minutes.

**Cause.** Hosts that waited 15 to 30% of the time kept whatever pace was current. Each batch that a partition delayed raised the
sealing margin by a step, which takes 200 batches to undo.

**Fix.** A member asks for a faster pace if its waiting share, scaled by the number of blocks, would stay below the limit. A batch
that misses several blocks, or whose block may not have arrived, leaves the margin unchanged.

**Cost.** The pace of hosts near the limit changes by a step more often.

**Tests.** `returns_to_the_fastest_pace_that_the_hosts_sustain`, `margin_grows_for_a_batch_that_misses_one_block_and_not_for_an_outage`
and `latency_is_normal_right_after_a_run_of_short_partitions`.
