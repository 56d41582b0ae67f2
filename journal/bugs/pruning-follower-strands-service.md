# A pruning follower never fetched the blocks that its reset service needed

Found by two model testers. A follower with `retention_s` ran a service that the members did not, and the service restarted without its state. It stayed `restoring`, although every member had the blocks.

**Cause.** The follower fetched only its retention period, and relied on the members' snapshots for anything older.

**Fix.** Once no source supplies a snapshot, it also fetches the blocks from the service's next one on, and prunes them again behind the service.

**Remains.** It still prunes without a snapshot of its service, so nothing rebuilds that state if the members prune too. Bounding its pruning as at a member would end it for good, since a follower takes
no snapshots. It needs one of its own first.

**Tests.** `pruning_follower_fetches_the_blocks_again_for_a_service_without_a_snapshot`, and the expected failure `follower_prunes_only_below_a_snapshot_of_its_service`.

**Later.** `follower_prunes_only_below_a_snapshot_of_its_service` is now an ordinary test, and passes.
