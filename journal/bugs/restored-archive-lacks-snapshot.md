# A member without snapshots never had a verifiable backup after a restore

Found by a model tester of the operator's tools, on real processes. A member without a service, `retention_s` or `interval_blocks` restored a pruned backup of `66b9789`. `backup create` of its intact disk then always failed.

**Cause.** The restore omits unsigned snapshots, and only a service requested the download of a certified one.

**Fix.** A replica that takes no snapshots downloads one if none covers its pruned blocks.

**Cost.** One download. If its disk cannot store the snapshot, the replica tries again at its next start.

**Test.** `member_without_an_interval_gets_a_snapshot_for_its_pruned_log`.
