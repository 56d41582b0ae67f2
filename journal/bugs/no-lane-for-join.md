# A group in which every member had lost an unordered batch saved nothing more

Found by a model tester of epochs and leaders, with one flipped bit on each of four members. All voted and certified empty blocks, and none became ready.

**Cause.** A lane with a lost batch continues only after a join record, records travelled only in main lanes, and every main lane had a gap.

**Fix.** A record is valid in a bulk lane too, and a member uses that lane for records while its main lane has a gap.

**Cost.** A hostile member can spend its bulk lane's share on records, at the same charge.

**Attempt.** With a gap in both lanes, a member rewound its bulk lane to the final tip and signed those sequences again, under its new start id. That passed the open test. But the signing state
then no longer covers the lost batches. In a simulation in which the other members held a later batch of each lane, a restart after the rewinding made three of four members discard their
signing states. A member loses its vote in the same way if the old fork is ordered first. Two members with such gaps, whose lanes the others restart today, could thus halt a group of four, so the change was not kept.

**Fix for two gaps.** A member that has requested a rejoin and has a gap in both lanes rewinds its bulk lane, under a new start id. Its signing state keeps the abandoned fork's tip as a third entry,
so it covers both forks. If the old fork is ordered first, the member rewinds again.

**Cost.** Until the lane passes that tip, a start cannot tell that another copy of the disk signed a final bulk batch below it.

**Tests.** `lanes_restart_although_every_member_lost_an_unordered_batch`, `lanes_restart_although_every_lane_lost_an_unordered_batch`. For the attempt's two failures:
`members_keep_their_votes_in_a_restart_after_rewinding_their_bulk_lanes`, `member_keeps_its_vote_if_the_abandoned_fork_of_its_bulk_lane_is_final`.

**Superseded.** A start now closes a gap of its main lane without a rejoin; see [signing-reservation](../signing-reservation.md).
