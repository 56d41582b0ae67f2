# One flipped bit on each of three pruned disks halted a group

Found by a model tester of storage. Every block had three intact copies.

**Cause.** Damage in the replay range left no usable checkpoint, so the replicas started at height 0, voted there and
discarded their signing states.

**Fix.** Such a replica starts from its newest intact snapshot, which needs no replay range, and repairs the block.

**Test.** `starts_a_pruned_log_from_a_snapshot_if_no_checkpoint_is_usable`.

## Open: every snapshot is damaged too

The replica then starts from height 0 and syncs from its peers. The deduplication table at the last intact height needs pruned blocks, and that at the
checkpoint needs the damaged one.

**Attempt.** Pruning kept an older checkpoint below the newest one's replay range, so that no single damaged block spoils both. That passed
`continues_the_intact_blocks_of_a_pruned_log_without_a_usable_checkpoint_or_snapshot` only by pruning less, and failed six tests that expect the requested first height. It doubles
the least log to two message lifetimes, and helps neither after a restore nor while space is low. A log that is retained that long has such a checkpoint anyway. It was not kept.

**Partial fix.** The replica at height 0 lists the damaged blocks of the replay range, and the ordinary repair fetches them. Its manifest keeps the first height until block 1 is appended, so the next start continues the log.
On real processes, four members without snapshots, each with every fourth message's block damaged, halted for good before. They now continue with every message after one restart.
Tests: `repairs_a_log_that_started_from_height_zero_so_that_the_next_start_continues_it`, `keeps_the_blocks_that_a_pruned_log_has_fetched_from_height_one`.

The restart is still manual. A replica that stopped itself after the repair would also stop in the commoner case, in which a peer's snapshot arrives a second later.

**Why the start cannot continue at the last intact block.** In the test's execution, the log starts at height 112, block 118 is damaged, and every remaining checkpoint needs it. To deliver block 118 again, the replica needs the ids of all
messages that are live at height 117. Those that were delivered in pruned blocks and expire before the checkpoint are in no stored record, so two histories that differ in such an id leave it the same usable data, and decide differently whether a message of block 118 is a duplicate.
Only a peer can supply the missing block, so what remains fixable is the manual restart after that repair.

**Review.** A second model refuted that argument. The two histories do not leave the same data, because block 119's summary commits to that of block 118, and so to its delivered ids.
In the test only the record is damaged. Where its proposal and batches are intact, the replica could execute the block with the ids that it has, and keep the result if the summary matches, as
`stockade-recovery/src/rebuild.rs` does for a backup. That fails only for a duplicate of a pruned message, or a damaged batch. It was not built, because the start would then have to execute a block before storage selects its checkpoint.
