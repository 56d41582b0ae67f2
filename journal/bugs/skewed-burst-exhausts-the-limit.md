# A skewed burst waited although the group had capacity

Found by a model tester: a Zipf load that doubled to 5 MB/s had a p99 of up to 455 ms, against 283 at `96fea77`.

**Cause.** The limit followed the median lane's rate, which such a load raises enough only near 9 MB/s.

**Fix.** The limit also follows the median lane's growth. Filler shares that limit during an honest burst; see [the design](../skewed-bursts.md).

**Test.** `skewed_load_that_doubles_beyond_the_provisioned_rate_doubles_the_limit`.
