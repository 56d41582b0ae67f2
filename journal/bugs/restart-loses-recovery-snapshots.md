# A restart lost the recovery's snapshots

A model tester of the fixes recovered four members, with a log above `max_disk_bytes` at three. A replica that got SIGTERM after its durable service had applied the last block, and before its snapshots were stored, never voted again. Two such members halted the group. Deleting the service's database resolved it for one member.

**Cause.** The applier created a snapshot only directly after it applied that height. The service had committed both heights, so the requests of the next start never ran. A failure of the service or the disk lost them too.

**Fix.** The applier takes a required snapshot whenever the service is at its height. While the log ends with the recovery, it applies no further block until that snapshot is stored, and repeats a failed one.

**Cost.** A service whose snapshots always fail is `failing` until the group makes its next blocks.

**Test.** `takes_a_required_snapshot_that_a_restart_interrupted`, whose fixture now has a snapshot that can be stored, and `recovery_above_the_disk_limit_completes_after_failed_snapshots_and_restarts`, which shows the halt.
