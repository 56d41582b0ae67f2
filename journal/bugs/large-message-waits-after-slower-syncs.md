# Large messages wait after the commit time rises (open)

A model tester of the clients' record saw `outcome_unknown` under light load. A model developer reproduced it on four processes, by
raising the mean sync time of a running group to 100 ms. Three single messages of 2 MiB took 20 to 22 s, about 19 kB per block, and two others
took 1.7 s. Four that were admitted behind another one expired after 30 s. Each lookup ended as `saved` or `expired`.

**Cause, by reading.** `CongestionController` takes a commit time above its base for congestion, and gives new load the least
fraction of the budget. That is per block, and a stretched block interval earns nothing. The simulator agrees: the test below
passes if the syncs are slow from the start.

**Not fixed.** No change was attempted. The same fraction bounds filler on overloaded hosts, so raising it needs the measurements
under attack again.

**Test.** `saves_a_large_message_within_10_seconds_after_the_sync_latency_has_risen` is an expected failure.

**Later.** `saves_a_large_message_within_10_seconds_after_the_sync_latency_has_risen` is now an ordinary test, and passes.
