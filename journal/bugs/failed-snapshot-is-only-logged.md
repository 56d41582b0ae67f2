# A replica whose snapshots failed reported itself as healthy

A model found it by reading, while it designed the [restore check](../restore-check.md). If the service failed `CreateSnapshot`, or the disk refused the file, the replica logged a warning and stayed `healthy`.
The group could stop pruning until the disks were full.

**Cause.** The snapshot thread and the applier only logged the error.

**Fix.** `SnapshotStore` keeps the error of the newest attempt, and the health monitor lists it as a warning, so the verdict is `degraded` until a snapshot succeeds. It covers failures before and after the first chunk.

**Cost.** None. A restart forgets the warning until the next attempt.

**Test.** `test_replica_is_degraded_while_its_service_fails_snapshots`.
