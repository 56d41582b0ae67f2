# A process test got `busy` on a loaded machine

`follower_continues_after_a_recovery_unless_that_has_abandoned_its_blocks` failed once at a load average above 100 on 32 cores. The `cause` of that `busy` was not kept.
The first guess was a replica that is late for lack of CPU time. Neither load nor pauses reproduced it, since the deadlines allow for each host's delay.

| Disturbance, on three cores | Failed runs |
|---|---|
| 4 or 8 copies beside a compiler, with a random replica stopped for 200, 400 or 700 ms every 0.3 to 4 s | 0 of 16 |
| All syncs of all processes wait during 0.6 s of every 2 s | 0 of 4 |
| Each process's syncs wait during 4 s of every 12 s | 8 of 8, among them 4 `busy` with `sync_stalled`, 1 `busy` with `late`, and 2 `unavailable` with `no_progress` |

Eight groups with one sequential client, in which the leader, two, three or all replicas were stopped repeatedly for up to 0.12 to 1.5 s, gave no `busy` either.

**Cause.** Only stalled syncs reproduce it. A replica rightly refuses messages when a sync has taken 3 s, and the harness requires that the first offer is saved. So every process test assumed that no
other program delays the disk. The tests of the key-value service had the same fault.

**Fix.** The process tests keep their files in `/dev/shm` too, if that has 4 GiB free and allows execution. No offer is repeated. With the same stalls for every file that is not on a tmpfs, 0 of 8 runs failed.

**Cost.** The process tests no longer use a disk's file system. The compatibility tests, the testbed and the Python tests still do, and the tests of failed and slow syncs inject them.
