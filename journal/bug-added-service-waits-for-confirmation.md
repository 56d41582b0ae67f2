# A service that is added to a log from the only archive stays `restoring`

Found by a model tester of the fixes, on real processes without a fault. In a group without a service, three members fetched the whole log from the only archive, and then all got a service. Those three replied `busy`, and reported block 1 as damaged although `damaged_block_count` was 0.

**Cause.** The fix in `bug-service-applies-unconfirmed-record.md`: `read_service_block` refuses unconfirmed records. One holder cannot confirm them, and one service cannot certify a snapshot with its state.

**Open.** No fix was attempted. The replica would have to derive the records by a local replay from height 1. Reverting the earlier fix would let a hostile holder falsify `entry_replicas`.

**Workaround.** Move the data directory of one such member away, so that it replays from the archive. In the tester's one run, all four members then became ready. A larger group should need `f` such members, in turn.

**Test.** Expected failure: `test_added_service_replays_the_log_that_its_replica_fetched_from_the_only_archive`.
