# A group in which every member had lost an unordered batch saved nothing more

Found by a model tester of epochs and leaders, with one flipped bit on each of four members. All voted and certified empty blocks, and none became ready.

**Cause.** A lane with a lost batch continues only after a join record, records travelled only in main lanes, and every main lane had a gap.

**Fix.** A record is valid in a bulk lane too, and a member uses that lane for records while its main lane has a gap.

**Cost.** A hostile member can spend its bulk lane's share on records, at the same charge. The group still waits if both lanes of every correct member have a gap;
a recovery from backups ends that.

**Attempt.** With a gap in both lanes, a member rewound its bulk lane to the final tip and signed those sequences again, under its new start id. That passed the open test. But the signing state
then no longer covers the lost batches. In a simulation in which the other members held a later batch of each lane, a restart after the rewinding made three of four members discard their
signing states. A member loses its vote in the same way if the old fork is ordered first. Two members with such gaps, whose lanes the others restart today, could thus halt a group of four, so the change was not kept.
A safe version needs a signing state with two tips per lane, or a join record that a block orders outside any lane.

**Test.** `lanes_restart_although_every_member_lost_an_unordered_batch`. `lanes_restart_although_every_lane_lost_an_unordered_batch` is expected to fail.
