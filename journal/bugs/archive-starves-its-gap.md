# An archive spent a slow link on the newest blocks, and lost its gap

Found by a model tester. The only archive returned 4 s after `retention_s`, on a link of 1.6 times the log's rate. It lost 1,117 and 1,241 saved messages that the others held at its return, and 350 on a link of three times that rate.

**Cause.** The gap waited whenever the archive was behind. Its slices take over twice the log's rate, so it fell behind again each time that it had caught up, until the others' pins ran out.

**Fix.** If 10 s copy less of an expiring gap than the log grows, an archive that is behind pauses its replay for the next 10 s. It resumes at once when the group makes no block for 2 s.
The same script then lost nothing at either rate, in one run each.

| Other option | Why not |
|---|---|
| Always fetch such a gap first | On a fast link one short lag would cost the member's vote for the whole copy |
| Leave the live path on purpose | Not built. An archive that keeps up with the slices and has less than half the log's rate to spare still loses the race |

**Cost.** The archive reaches the head later, and a group that comes to need its vote waits for that. A second model tester measured stalls of 25 to 57 s when another of four members crashed, against 2 to 5 s before.
The archive now restores the newest snapshot when the group stalls, so it replays at most one interval. With an interval of 128 blocks, the group then saved again within 10 s, in one run. A bound on its lag would bring the loss back.

**Tests.** `archive_pauses_its_replay_for_a_slow_gap_that_a_correct_peer_will_prune` and `archive_with_an_expiring_gap_restores_a_snapshot_above_its_head_once_the_group_stalls`.
