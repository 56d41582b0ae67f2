# A diverged follower stopped pruning

Found by a model tester, as a regression of [the follower's own snapshots](service-state-could-not-be-rebuilt.md). After one wrong result, a follower with `retention_s` filled `max_disk_bytes`.
It then stored no block, so its reset service stayed `restoring`: the members' snapshot was above its head.

**Cause.** The follower kept the blocks after its last snapshot, and a disputed service creates no further one. Only a failed attempt ended that limit.

**Fix.** The snapshot of a contradicted service keeps no block, since the reset deletes it. In any other dispute it keeps blocks only while the disk has spare space.
The event loop decides that, because the applier may be in an outage.

A second model tester found that a service whose replay differs also stays below that block, which bounded the pruning too. A diverged service now bounds nothing
(`follower_whose_replay_differs_from_its_stored_results_keeps_pruning`).

**Cost.** None beyond that of the release: the reset service needs a snapshot or the blocks from the members.

**Test.** `diverged_follower_keeps_pruning`, which fails with `diverged_follower_stops_pruning` planted. The case without spare space has no test.
