# A group in which every member had lost an unordered batch saved nothing more

Found by a model tester of epochs and leaders, with one flipped bit on each of four members. All voted and certified empty blocks, and none became ready.

**Cause.** A lane with a lost batch continues only after a join record, records travelled only in main lanes, and every main lane had a gap.

**Fix.** A record is valid in a bulk lane too, and a member uses that lane for records while its main lane has a gap.

**Cost.** A hostile member can spend its bulk lane's share on records, at the same charge. The group still waits if both lanes of every correct member have a gap;
a recovery from backups ends that.

**Test.** `lanes_restart_although_every_member_lost_an_unordered_batch`. `lanes_restart_although_every_lane_lost_an_unordered_batch` is expected to fail.
