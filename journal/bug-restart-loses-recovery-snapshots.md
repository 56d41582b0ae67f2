# Open: a restart loses the recovery's snapshots

A model tester of the fixes recovered four members, with a log above `max_disk_bytes` at three. A replica that got SIGTERM after its durable service had applied the last block, and before its snapshots were stored, never voted again. Two such members halted the group. Deleting the service's database resolved it for one member.

**Cause.** The applier creates a snapshot only directly after it applies that height. The service has committed both heights, so the requests of the next start never run.

**No fix was attempted,** for lack of time. A candidate: apply no further block until a required snapshot is stored, and take a required snapshot whenever the service is at exactly its height. The request can arrive after the service is attached.

**Test.** `takes_a_required_snapshot_that_a_restart_interrupted` is expected to fail. It shows the omitted snapshot, not the halt.
