# A replica's restart made a service apply a block twice

Found by a model tester of services, with SIGTERM during an `ApplyBlock` of 3 s, and a service that trusted "one call at a time".

**Cause.** The new process read the old height and sent the block again while the old call ran.

**Fix.** A stopping replica waits for that call, for up to the 5 s after which a service counts as down. The contract now also
requires the service to refuse a height that does not follow its own, as both Python services already did.

After SIGKILL the new process waits instead. The replica writes each call's height to `service-call-height`, without a sync, and for 5 s after a start does not
attach a service that reports the height before it.

**Cost.** One `pwrite` per block. If the kill cancelled the call, that replica's service is `down` for 5 s.

**Still open.** For a call of over 5 s, take two runs of a service without that check: in one the old call was cancelled with
its connection, and in the other it is still running. Both report the same height for any length of time, so the new process cannot tell
them apart. The first needs the block again, and the second must not get it, so no replica is both safe and resumes by itself.

A second model tried to refute this, and found that safety alone is possible: the replica could record each call, and after a kill wait until the service
reports that height or runs as a new process. A cancelled call would then need a restart of the service. That unlimited wait was rejected: a server that drops
a handler with its connection, as tonic does, would halt after any kill during a call, even if it checks the height, and that is far commoner than a call of over 5 s without the check.
A helper process that keeps the connection open would tell the runs apart, but systemd kills it with the replica.

**Test.** `test_stopping_replica_waits_for_the_block_call` and `test_restarted_replica_waits_for_the_block_call_of_the_killed_one`.
`test_killed_replica_does_not_repeat_the_running_block_call` is expected to fail.

**Later.** `test_killed_replica_does_not_repeat_the_running_block_call` has been renamed or replaced. The [known issues](../../docs/known-issues.md) list what is still open.
