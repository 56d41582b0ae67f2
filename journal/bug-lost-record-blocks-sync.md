# One old record that no member could read kept every empty replica from joining

Found by a model tester of the operator's tools, on real processes, after a recovery from a backup with one flipped bit. An empty member stayed an observer, and no message was called `expired`.
An empty archive also stopped below a damaged block of the only other archive.

**Cause.** A replay needs every header, and only pruning started a state sync. An archive refused a snapshot once it had replayed one block. A lookup needed the index of every block.

**Fix.**
- The inventory states the greatest height of a damaged record. A stalled replica restores a snapshot above a record that `q - 1` peers state to be damaged or pruned, and its backfill ends there.
- Members that have lost that record and are configured without snapshots take one every 256 blocks while a linked peer is below it.
- An archive that started empty and has not caught up yet may replace its replayed blocks, if only damaged peers claim its next block and one of them claims its first.
- A lookup with an expiry ignores unindexed blocks outside the message's lifetime. Without an expiry, the answer depends on the record and stays `unavailable`.

**Cost.** The new member does not get the blocks below the lost one; `backup restore` copies them, and `drain` warns at their last holder. Up to three snapshots stay on the disks of a group without
`snapshots.interval_blocks`, and a hostile member of such a group can keep them being taken. An archive that restarts during its first replay still needs its data directory moved away.

**Learners.** A model tester of this fix found that a learner caused no snapshots, since only members' heights counted. Now they do (`takes_snapshots_while_a_learner_is_below_a_lost_record`).

**Open.** Neither was attempted.
- `fetches_the_intact_blocks_below_a_damaged_batch_of_the_only_archive`: the log has no gaps, and one holder's record cannot be verified without all its batches.
- `archive_that_restarts_during_its_stalled_first_replay_restores_a_snapshot`: no stored mark distinguishes a first replay from an archive's own history.

**Tests.** `empty_member_joins_a_group_without_snapshots_that_has_lost_an_old_record`, `damaged_archive_makes_no_other_archive_discardable_and_blocks_no_empty_archive`,
`calls_a_recent_message_absent_although_an_earlier_block_is_not_indexed`.
