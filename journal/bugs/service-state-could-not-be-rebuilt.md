# A service's state could not be rebuilt

Found by model testers. A member that stopped while it wrote its initial state kept none, so before the first snapshot it could not recompute a missed result.
A pruning follower deleted the blocks that its own service needed after a loss of its state, although the members did not run that service.

**Cause.** The only unsigned snapshot was that of a member's state before the first message, which the service has left behind after a restart.

**Fix.** One mechanism serves both roles: an unsigned snapshot at any height, bound to that block's summary so that a recovery voids it. A member without any snapshot takes one before its next message.
A follower takes one whenever its newest keeps expired blocks, and prunes only below it. A reset after a divergence deletes it, since it may hold the wrong state.

Making the first message wait for the whole write was [tried before](initial-state-stalls-first-message.md), and stalled it. Pruning a follower only below the members' snapshots fails if they hold another service, or none.

**Cost.** A pruning follower's service creates one snapshot per retention period. A follower whose service creates none still prunes, and so still depends on the members' blocks.

**Tests.** `missed_result_is_recomputed_although_every_replica_stopped_while_it_wrote_its_initial_state`, `follower_prunes_only_below_a_snapshot_of_its_service`.
