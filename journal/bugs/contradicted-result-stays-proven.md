# One message kept two results whose proofs both verified

Found by a model tester of services, on real processes. Two members had once got empty disks. Their services were later down for 15 s, and returned
with a reworded rejection. All four stayed `current`, and clients got either result. With one such member, it served the wrong result without a proof.

**Cause.** Only the samples of the services' states marked a member as diverged. After a gap in its results a member knows only the head of the 64-block chain,
and the peers send only their newest eight samples, so a late service was never compared. A divergence that the samples did find ended with the next window,
or with a reset, after which both sides of a split served their proven results again.

**Fix.** Each stored result that no quorum has signed is [compared with the other members' roots](../contradicted-results.md). The finding is stored, and ends only
with a withdrawal or a quorum's explicit answers. The findings' directory is now synced too.

The first version refused every result while the finding stood, also the earlier ones that a quorum had signed. It now refuses those from the first contradicted block on.

A second model tester found that the reset then withdrew everything above an old refuted result, which at an only archive lost the later, proven ones. A reset now keeps what a quorum has signed,
and the chain heads of those entries are ignored (`refuted_member_keeps_the_later_results_that_a_quorum_has_signed`). A third found that it still withdraws the right results of the last seconds, whose certificates are not stored yet. That has [its own fix](reset-withdrew-right-results.md).

**Cost.** None while a quorum signs. After an even split, the right side answers only once the other side has withdrawn its results; a reset alone no longer suffices.

**Tests.** `contradictions::` in `stockade-key-value` and in `stockade-results`, with two planted bugs. `even_split_of_the_results_is_diverged_and_withdraws_none` required that
both sides serve their different results after a reset; it now requires that neither does.
