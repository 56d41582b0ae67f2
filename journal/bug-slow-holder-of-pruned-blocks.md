# One slow holder of pruned blocks kept a returning member from voting

A model tester of the core found it on real processes, also in `66b9789`. One archive served history at 3 MB/s under a load of 4 MB/s. The member's lag grew, although five members offered a certified snapshot.

**Cause.** Each replayed block restarted the timeout after which a replica downloads a snapshot.

**Fix.** While `f + 1` members have pruned its next block, a replica with `retention_s` measures its replay over 5 s. Below two blocks per `block_interval_ms` it downloads a certified snapshot, if one is offered.
Late blocks do not cancel that download. The rule uses no claimed height, and a faster replay ends within about the duration of the outage.

A download had the same flaw: after the correct members had deleted the snapshot, a hostile holder could prolong it with one chunk per 5 s. The replica now changes to the newest snapshot
once that has `f + 1` holders and its own has fewer. This was found by reading.

**Cost.** A replica with `retention_s` that replays slowly from honest archives now replaces its log and fetches its retained blocks again. A replica without `retention_s` still depends on the rate of the archives.

**Tests.** `downloads_a_snapshot_if_the_only_holder_of_pruned_blocks_is_slow` and `replaces_the_download_of_a_snapshot_that_only_f_peers_still_hold`. In the tester's script the member is ready after 7 s.
