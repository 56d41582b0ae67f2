# A recovery left proven results without a proof

Found by a model tester of the operator's tools. After the loss of three disks, about 100 results that clients had read with proofs stayed `unavailable`.

**Cause.** A stored proof needed a new round of signatures, which the lost members never gave, so the survivor discarded those that it had served. The new disks searched for missed results only in the newest 64 blocks.

**Fix.** A block without a stored certificate gets one from the recent signatures after 6 s or at a stop. If the service has yet to pass a recovery, the search starts at the newest snapshot, from which it recomputes them.
See [the decision](../storing-recent-proofs.md).

**Open.** If the survivor crashes too before the group's first snapshot, no replica can take its service back. `apply` then asks for a reset of the service.
`recovery_before_the_first_snapshot_recomputes_the_results_without_stored_proofs` is an expected failure.

**Tests.** `survivor_stores_the_proof_that_it_has_served_after_a_delay_or_at_its_stop`, `recovery_recomputes_the_results_whose_proofs_the_survivor_has_not_stored`.

**Cost.** The table of signatures covers 1,024 blocks instead of 256, which adds up to 4 MB at 40 members.
