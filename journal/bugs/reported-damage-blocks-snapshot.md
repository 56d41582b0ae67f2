# Damage above the newest snapshot halted a group that needed a lagging member

Found by the simulator's sweep, at seed 6850. The fix in `lost-record-blocks-sync.md` introduced it.

**Cause.** Three of four peers stated a damaged record at the newest height, 175, so a replica whose next block was pruned accepted only a snapshot at that height or above.
The newest was at 168, and the group needed the replica's vote to make another, although the fourth peer held the record.
The simulator does not retract a report of damage after the repair. The server does, so there the halt needs damage that stays unrepaired. It was not reproduced on real processes.

**Fix.** While no certified snapshot reaches the lost record, a replica with retention restores an earlier one, if its next block is pruned or its disk is full.

**Cost.** A second download if no peer supplies the record.

**Archives.** The first fix left out a replica without retention, which could not have replaced its blocks again. An empty one now restores the earlier snapshot too
(`empty_archive_restores_a_snapshot_below_reported_damage_if_no_later_one_exists`). It does so only if a peer claims the record, since it cannot restore another one
(`empty_archive_waits_for_a_snapshot_above_a_record_that_no_peer_claims`).

**Test.** `restores_a_snapshot_below_reported_damage_if_the_group_needs_its_vote`.

**Open at first.** While the members with an intact record are down, no peer claims it. The archive then still waits, and a group that needs its vote halts.
Expected failure: `empty_archive_restores_a_snapshot_below_reported_damage_while_the_intact_holder_is_down`.

**Fixed later.** A restore deletes no block, so an archive restores any snapshot that includes an unavailable block, and later another. See `journal/catch-up-modes.md`.
