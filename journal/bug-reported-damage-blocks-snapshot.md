# Damage above the newest snapshot halted a group that needed a lagging member

Found by the simulator's sweep, at seed 6850. The fix in `bug-lost-record-blocks-sync.md` introduced it.

**Cause.** Three of four peers stated a damaged record at the newest height, 175, so a replica whose next block was pruned accepted only a snapshot at that height or above.
The newest was at 168, and the group needed the replica's vote to make another, although the fourth peer held the record.
The simulator does not retract a report of damage after the repair. The server does, so there the halt needs damage that stays unrepaired. It was not reproduced on real processes.

**Fix.** While no certified snapshot reaches the lost record, a replica with retention restores an earlier one, if its next block is pruned or its disk is full.

**Cost.** A second download if no peer supplies the record. A replica without retention still waits for the repair or for a later snapshot, since it could not replace its blocks again.

**Open.** That wait halts a group that needs the vote of an empty archive (`empty_archive_restores_a_snapshot_below_reported_damage_if_no_later_one_exists`). The fix was not extended to it:
if no peer supplied the record, it would store blocks below that record, and could refuse the later snapshot even in a group with a quorum, where it joins today.

**Test.** `restores_a_snapshot_below_reported_damage_if_the_group_needs_its_vote`.
