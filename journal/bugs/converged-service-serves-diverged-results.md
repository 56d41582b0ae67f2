# A service that converged again served the results of its diverged state

Found by a model tester of the services, on real processes. A message overwrote the only wrong row, the service became `current`, and its replica returned 1002 for a result that was 2.

**Cause.** A later agreed digest cleared `diverged`, but only a reset removed stored results.

**Fix.** The replica drops its stored results when a divergence or a snapshot's dispute ends without a reset.

**Cost.** That replica answers `pruned` for all earlier results, including the right ones.

**Test.** `service_that_converges_without_a_reset_returns_no_result_of_its_diverged_state`.
