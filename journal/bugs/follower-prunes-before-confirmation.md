# A follower pruned block 1 before it had confirmed the records that its service needed

Found as a test that hung in one of six concurrent runs. A pruning follower gained a service, and fetched the first blocks from its only upstream. The service stayed `restoring` at the block of the first message.

**Cause.** A record from one holder is confirmed by a replay from height 1. The service passed the empty blocks first, and the snapshot of its initial state then allowed the pruning of block 1.

**Fix.** A follower prunes nothing while an unconfirmed record is above its service's height.

**Test.** `pruning_follower_gains_a_service_beside_a_snapshot_without_its_state`, which meets the race only now and then.
