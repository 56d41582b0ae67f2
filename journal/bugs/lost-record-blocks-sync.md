# One old record that no member could read kept every empty replica from joining

Found by a model tester of the operator's tools, on real processes, after a recovery from a backup with one flipped bit. An empty member stayed an observer, and no message was called `expired`.
An empty archive also stopped below a damaged block of the only other archive.

**Cause.** A replay needs every header, and only pruning started a state sync. An archive refused a snapshot once it had replayed one block. A lookup needed the index of every block.

**Fix.**
- The inventory states the greatest height of a damaged record. A stalled replica restores a snapshot above a record that `q - 1` peers state to be damaged or pruned, and its backfill ends there.
- Members that have lost that record and are configured without snapshots take one every 256 blocks while a linked peer is below it.
- An empty archive starts no replay from a damaged peer (`new-archive-deletes-only-copy.md`).
- A lookup with an expiry ignores unindexed blocks outside the message's lifetime. Without an expiry, the answer depends on the record and stays `unavailable`.

**Cost.** The new member does not get the blocks below the lost one; `backup restore` copies them, and `drain` warns at their last holder. Up to three snapshots stay on the disks of a group without
`snapshots.interval_blocks`, and a hostile member of such a group can keep them being taken.

**Learners.** A model tester of this fix found that a learner caused no snapshots, since only members' heights counted. Now they do (`takes_snapshots_while_a_learner_is_below_a_lost_record`).

**Tests.** `empty_member_joins_a_group_without_snapshots_that_has_lost_an_old_record`, `damaged_archive_makes_no_other_archive_discardable_and_blocks_no_empty_archive`,
`calls_a_recent_message_absent_although_an_earlier_block_is_not_indexed`.

## A damaged batch of the only archive

No replica fetched the blocks below it, since one holder's record was accepted only with all its batches.

**Fix.** The batch is omitted if every linked holder states damage and `q - 1` members state damage or pruning. The summary still proves the header, the message ids and the preceding summary.
The record is unconfirmed, and the block is listed as damaged, so any intact copy replaces it.

**Cost.** While no correct holder is linked, a hostile one can make a replica store 64 such blocks per start, which then need a repair. An archive with more of them needs a restart of the fetching replica for each 64.

**Tests.** `fetches_the_intact_blocks_below_a_damaged_batch_of_the_only_archive`, `omits_a_bounded_number_of_batches_and_only_if_a_quorum_claims_no_intact_copy`,
`refuses_a_false_record_beside_an_omitted_batch`, `learner_fetches_the_blocks_below_a_damaged_batch_of_the_only_archive`.

**Open.** A damaged record still ends the transfer (`fetches_the_intact_blocks_below_a_damaged_record_of_the_only_archive`). That needs a request for the summary's copy, and a gap in the earlier log. It was not attempted.

## A restart during the first replay

The archive took the replayed blocks for its own history, and refused the snapshot.

**Open.** A file `initial-sync` let it discard them. That lost data and was undone; see `new-archive-deletes-only-copy.md`.

**Later.** The fetchers named here were replaced, which closed the open points about fetching. See `../one-reconciler.md`.
