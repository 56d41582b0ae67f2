# A restore copied records that verification had not checked

A model's review suspected the first case, and a model developer reproduced the first four with edited backups. A model tester of the operator's tools showed the last three on real processes. Each passed `backup restore` or `verify`.

| Edit | Effect |
|---|---|
| An older checkpoint without live messages | After damage to a later block, the replica started from it |
| A forged, uncertified block below a damaged record | The replica could serve its messages |
| A forged record with a damaged batch | The replica served its messages |
| The log's `first_index` | The replica reported retained messages as pruned |
| A second, forged record of a height, which the backup's index omits | Every recovered member served its messages |

**Cause.** The import copied the segments of a backup without unfinalized records, although verification reads one checkpoint and one record per height. Verification listed a block as damaged
without checking what was readable of it, and the import kept that part.

**Fix.** Every import writes a new log from the records that verification has read. Verification checks each readable record of a damaged range against its certificate or the next summary,
and uses the summary copies to pass a damaged record. A record that no certificate covers counts as unreadable, also in a merge. `first_index` must be that of the first block.

**Cost.** A restored log has one checkpoint, so damage in its replay range sets the start back to a snapshot or the genesis. That already applied to the backups of most running replicas.
Without a summary copy, as in an earlier release's backup, the uncertified blocks directly below a damaged record are not imported. They were already reported as damaged.

**Test.** `restores_no_checkpoint_other_than_the_verified_one`, `restores_an_uncertified_block_below_a_damaged_record_only_if_the_summaries_prove_it`,
`refuses_a_forged_record_whose_batch_is_damaged` and `refuses_a_first_index_that_differs_from_the_first_block`.

## An edit of the checkpoint had expired at the last block

The checkpoint was compared only at the newest certified block. A start that later damage set back below that block used the edited state.

**Fix.** The replay that verifies the state also compares the checkpoint at its own height. If that replay starts from a certified snapshot above the checkpoint, the import stores the snapshot's state as the checkpoint.

**Cost.** One more replay of the checkpoint's range, with a third deduplication table. Such a replica starts as after a state sync.

**Test.** `starts_from_no_checkpoint_whose_edit_has_expired_at_the_end_of_the_backup` and `replaces_a_checkpoint_below_every_snapshot_of_a_pruned_backup`.

## An earlier record completed a forged block

A model tester of the imports forged a batch, removed its child, and listed the child in the preceding, unconfirmed record. Verification reported damage. The new log kept the child as pending,
so the block became whole and was never repaired. Its honest member was removed for `wrong_digest`.

**Fix.** No batch above its block's cut is read from a backup, so none stays pending. Omitting every batch below a missing one was rejected, since it loses the intact messages of an honest backup.
Until its repair, a damaged block thus still has unverified batches and record fields. Each returned message is checked against its certified id.

**Cost.** None for an honest backup.

**Test.** `completes_no_damaged_block_with_a_batch_of_an_earlier_record`.

## A forged batch below a lost one

A model developer reproduced it with edited backups, without processes. A header covers a lane's batches through their parent digests, so a lost batch leaves the earlier ones of its block unverified.
If the lost batch delivers no message, every message is readable. A service then does not wait for the repair, and takes the entry replicas from unverified batches.

**Fix.** `restore` refuses a backup with such a block.

**Cost.** An honest backup that lost a batch of only duplicates, expired messages or a record can need `--allow-unverified-state`.

**What remained.** If the lost batch has a message, the restored block keeps its unverified batches and record fields until its repair. No service applies it, and returned messages are verified.
A recovery keeps both kinds of block unless another backup has them whole, since a refusal would lose the log. Two fixes were implemented and removed.

- *Omit the batches below a lost one.* An honest backup's intact message became `Damaged`. The backup of an only archive has its last copy.
- *Mark the record as unconfirmed.* No start replays such a record, so the log of an honest backup opened at height 1 of 3, and randomly damaged backups no longer recovered to their last block. The forged batch stayed too.

No check separates the two cases: a lane's hostile owner can sign a batch with the same delivered messages and other duplicates, and only the lost batch names the true one.

**Test.** `refuses_a_forged_batch_in_an_incomplete_block_that_a_service_could_apply`. `restores_the_messages_and_the_confirmed_record_beside_a_lost_batch` fails under both attempts.
`restores_no_forged_batch_below_a_lost_batch_with_a_message` passes since `restore` and `plan` [refuse both kinds of block](../union-of-backups.md) by default.

## A false `first_index` passed without the first record

The same tester omitted that record. A merge with an honest backup took the index, and saved messages were reported as pruned.

**Fix.** The first proven block bounds `first_index`. A staged log takes it from its first block, or else takes the lowest of its sources.

**Cost.** None.

**Test.** `refuses_a_first_index_above_that_of_the_block_after_a_damaged_first_record`.
