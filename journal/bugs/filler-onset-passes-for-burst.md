# The onset of filler passed for a burst

Found by a model developer. On 50 one-core hosts, most of the slowest messages under filler were in its first two seconds. The simulator showed bodies of 1.4 to 3.9 MB there.

**Cause.** The leader raises its limit when batches arrive faster at most members. Beside `f` fillers, uneven arrivals at a few honest lanes suffice, and shedding starts only with the final blocks.

**Fix.** Arrivals raise no limit while the hosts lengthen the interval. The simulated p99 under filler fell from 680, 479, 2,572 and 2,671 ms to 463, 492, 504 and 598 ms, in four runs.
The first figures also precede [following a full host](../following-a-full-host.md); with that alone, the first run had 3,375 ms.

**Cost.** On such hosts, a real burst raises the limit only as it becomes final.

**Test.** `onset_of_filler_makes_no_long_body_while_the_hosts_set_the_pace`.
