# A follower's new service waited beside a snapshot without its state

Found by a model reviewer. The service stayed `restoring` until the directory was deleted.

**Cause.** A stored snapshot suppressed the request for another. A member replaces its snapshots by itself, and a follower does not.

**Fix.** At a follower such a snapshot suppresses nothing, and a download for the service skips those without its state. If none has it, the follower fetches the blocks.

**Test.** `pruning_follower_gains_a_service_beside_a_snapshot_without_its_state`, which fails with `follower_waits_beside_stateless_snapshot` planted.
