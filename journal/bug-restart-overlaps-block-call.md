# A replica's restart made a service apply a block twice

Found by a model tester of services, with SIGTERM during an `ApplyBlock` of 3 s, and a service that trusted "one call at a time".

**Cause.** The new process read the old height and sent the block again while the old call ran.

**Fix.** A stopping replica waits for that call, for up to the 5 s after which a service counts as down. The contract now also
requires the service to refuse a height that does not follow its own, as both Python services already did.

**Still open.** After SIGKILL, or a call of over 5 s, take two runs of a service without that check: in one the old call was cancelled with
its connection, and in the other it is still running. Both report the same height for any length of time, so the new process cannot tell
them apart. The first needs the block again, and the second must not get it, so no replica is both safe and resumes by itself.

A second model tried to refute this, and found that safety alone is possible: the replica could record each call, and after a kill wait until the service
reports that height or runs as a new process. A cancelled call would then need a restart of the service. That was not built.

**Test.** `test_stopping_replica_waits_for_the_block_call`. `test_killed_replica_does_not_repeat_the_running_block_call` is expected to fail.
