# One slow holder of pruned blocks kept a returning member from voting

A model tester of the core found it on real processes, also in `66b9789`. One archive served history at 3 MB/s under a load of 4 MB/s. The member's lag grew, although five members offered a certified snapshot.

**Cause.** Each replayed block restarted the timeout after which a replica downloads a snapshot.

**Fix.** While `f + 1` members have pruned its next block, a replica with `retention_s` measures its lag behind the height that `f + 1` peers claim. If that does not shrink in 5 s, it downloads a certified snapshot, if one is offered.
Late blocks do not cancel that download.

A download had the same flaw: after the correct members had deleted the snapshot, a hostile holder could prolong it with one chunk per 5 s. The replica now changes to the newest snapshot
once that has `f + 1` holders and its own has fewer. This was found by reading.

**Cost.** A replica with `retention_s` that replays slowly from honest archives now replaces its log and fetches its retained blocks again. A replica without `retention_s` still depends on the rate of the archives.

**Tests.** `downloads_a_snapshot_if_the_only_holder_of_pruned_blocks_is_slow` and `replaces_the_download_of_a_snapshot_that_only_f_peers_still_hold`. In the tester's script the member is ready after 7 s.

## Two regressions of the first rule

A model tester of the fixes found both on real processes. The first rule required two blocks per `block_interval_ms`. A replay of large blocks that gained on an idle group was abandoned for a download
that restarted with each new snapshot. The only member with a service restored a snapshot without service state, and its service stayed `restoring`.

**Fix.** The rule compares lags. A suspended replay resumes if its download is replaced or times out. It also resumes, and is not suspended again, if the manifest lacks the state of the replica's service.

**Cost.** Each failed download costs 5 s of replay before the next.

**Tests.** `keeps_a_slow_replay_that_gains_on_an_idle_group`, `resumes_a_suspended_replay_if_the_holders_delete_the_snapshot` and `keeps_a_slow_replay_if_the_snapshot_lacks_the_state_of_the_service`.

## A holder just above the block rate

A model that reviewed the tests noted that such a holder could prolong a replay for hours.

**Fix.** A replay is suspended below twice the group's block rate, so any other ends within the time in which its lag arose. After a failed download, a shrinking lag suffices, as before.

**Cost.** A replay between one and two times the block rate is replaced by a snapshot, or loses the time of one failed download.

**Tests.** `downloads_a_snapshot_if_the_only_holder_serves_just_above_the_block_rate`, `keeps_a_replay_whose_lag_shrinks_after_a_failed_download`.
On real processes, with a load of 1.7 MB/s and an archive at 2.3 MB/s, the member is ready after 7 s. Before, it still lagged after 40 s.

**Open at first.** A model's review noted that one failed download, such as 5 s without a chunk, ends this rule for the whole replay. Repeating the download at growing intervals was not attempted.
Expected failure: `repeats_a_failed_download_if_the_only_holder_serves_just_above_the_block_rate`.

**Fixed later.** The rate of the replay is no longer measured. The download always runs beside it, and is repeated after a failure. See `journal/catch-up-modes.md`.
