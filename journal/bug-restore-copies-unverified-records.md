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

**Open.** The checkpoint is compared at the newest certified block, so an edit without an effect at that height passes. Only a start that new damage sets back below it would use that state.
A comparison at the checkpoint's own height needs a snapshot below it, which the backup's member can delete. Importing the later snapshot as the checkpoint would close that gap. It was not built,
since it changes the restore of intact backups. Expected failure: `starts_from_no_checkpoint_whose_edit_has_expired_at_the_end_of_the_backup`.

**Test.** `restores_no_checkpoint_other_than_the_verified_one`, `restores_an_uncertified_block_below_a_damaged_record_only_if_the_summaries_prove_it`,
`refuses_a_forged_record_whose_batch_is_damaged` and `refuses_a_first_index_that_differs_from_the_first_block`.
