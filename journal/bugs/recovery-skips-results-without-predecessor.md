# After a recovery, pruning members did not recompute results that followed an idle period

A model tester found that results which clients had received with proofs were `pruned` after a recovery, although their messages were retained.

**Cause.** The search for missed results looked only at the first index of each gap. A new disk without any result has one gap from index 0, whose block is pruned or below the snapshot.

**Fix.** While the service has yet to pass the recovery, the search starts at the first message above the snapshot and the stored results.

**Cost.** After a recovery, a service that gives no results may restore the newest snapshot and replay the later blocks.

**Test.** `recovery_recomputes_the_results_whose_predecessors_are_not_stored`.
