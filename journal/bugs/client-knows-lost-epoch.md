# A client that had learned a lost epoch rejected every receipt of the recovered group

Found by a model tester of backups and recovery. A member rejoined between the backup and the loss of the disks. The running client then never got a result again.

**Cause.** A client only appended epochs, and the recovery had reused the number of one that it knew.

**Fix.** `GetEpochs` returns the replica's signing id, and an answer with an unknown one confirms no epoch. Once `f + 1` members state the same id, the client fetches that chain
from the genesis, and takes it if its recovery is later than the known one. Subscriptions and cached certificates are checked against the recovery, not the epoch's number.

**Test.** `test_client_that_knows_a_lost_epoch_follows_the_recovery`, and the end of `recovers_from_an_old_backup_and_reports_what_is_lost`.
