# A member that had lost its abandoned blocks kept their snapshots

A model developer found it on real processes. A member missed a recovery, and every block record above the recovered log was damaged on its disk. It rejoined with two confirmed snapshots of
the abandoned history, from which its service could have restored, and took none of its own below their heights.

**Cause.** Only stored blocks were compared with a recovery. Checkpoints and snapshots above the final height stay on the disk, and are used once the log reaches them.

**Fix.** The newest checkpoint and the newest snapshot above the final height count as a part of the log. A start and each new epoch proof are checked against the blocks after which they were taken, so
the member stops like any other whose log was abandoned. Those of an epoch that the log has already left are ignored, because `66b9789` left such files in logs that it had recovered.

**Cost.** A start reads the replica's part of one more snapshot, if one is above the final height.

**Test.** `member_that_missed_a_recovery_stops_if_only_a_snapshot_remains_of_the_abandoned_blocks`, `reports_the_checkpoint_above_unreadable_blocks` and `refuses_only_the_checkpoints_of_abandoned_blocks`.

## A snapshot of an abandoned epoch

A model tester of disks found that such a member kept running if the abandoned history had changed the epoch, and that its service restored the lost state.
A checkpoint names its epoch only by number, which the recovery reuses. It now also counts as abandoned if its block is older than the closing block of an earlier
epoch. A recovery closes at its plan's time and block time never decreases, so no valid checkpoint is refused.

**Test.** `refuses_a_checkpoint_of_an_abandoned_epoch_whose_number_the_recovery_reuses`.

## A snapshot that is later than the plan

That check passed a snapshot whose block time was later than the plan's, as when block time was ahead of the planner's clock.

**Fix.** The governance state, and so each checkpoint and snapshot, lists the signing id of every recovery on its history. The check compares the signing id of the newest epoch that both sides know.
The time check remains for the recoveries of `66b9789`, which kept the signing id.

**Cost.** 4 bytes per checkpoint of rules version 2, and 40 more per recovery.

**Test.** `refuses_a_checkpoint_of_an_abandoned_epoch_that_is_later_than_the_plan` and, on real processes,
`member_that_missed_a_recovery_stops_if_its_snapshot_of_an_abandoned_epoch_is_later_than_the_plan`. Both fail without the comparison.
