# A hostile source could inflate every block of a follower's gap

Found by a model tester whose relay repeated each lane's earlier batches. The follower stored 190 MiB for a log of 7 MiB.

**Cause.** A summary does not prove where a lane's range starts. The head and the members' reconciler check that, and the backfill did not.

**Fix.** The backfill uses the reconciler's check and its quota. Since it ascends, it also knows the tip of each lane that an earlier block of the run had, which makes the check exact for those lanes.

**Cost.** The record of each block of a gap is hashed once more.

**Test.** `follower_fills_a_gap_without_the_batches_that_a_source_repeats`.
