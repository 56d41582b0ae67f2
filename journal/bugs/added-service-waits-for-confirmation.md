# A service that is added to a log from the only archive stayed `restoring`

Found by a model tester of the fixes, on real processes without a fault. In a group without a service, three members fetched the whole log from the only archive, and then all got a service. Those three replied `busy`, and reported block 1 as damaged although `damaged_block_count` was 0.

**Cause.** The fix in `service-applies-unconfirmed-record.md`: `read_service_block` refuses unconfirmed records. One holder cannot confirm them, and one service cannot certify a snapshot with its state.

**Fix.** Without a certified snapshot of a service, the applier executes the unconfirmed blocks from the genesis, as `backup verify` does, and takes `entry_replicas` from the result.
Only headers and batches determine it, so a hostile holder cannot falsify it.

A model tester of storage found that this omitted a record that one holder had repaired. The applier now also executes the blocks up to the last such record, unless it is confirmed meanwhile.

**Cost.** A second deduplication table until the service has passed the unconfirmed blocks. The derived records are not stored, so a restart in that range executes the earlier blocks again.

**Tests.** `test_added_service_replays_the_log_that_its_replica_fetched_from_the_only_archive`, `derives_the_true_records_of_a_single_holder_up_to_a_block_without_its_batches`.
