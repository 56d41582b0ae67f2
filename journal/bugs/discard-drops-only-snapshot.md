# Discarding a damaged block could discard the only snapshot

A model tester's lead, reproduced with the recovery library. `--damaged-blocks discard` yielded a pruned log without a snapshot, or a log that still had a block which no service can apply.

**Cause.** The copy ends at the last certified block below the damage. The newest snapshot can be above that block, and the checks had counted on it.

**Fix.** The search for an unappliable block is repeated without that snapshot. If no other snapshot covers the pruned blocks, `plan` refuses. It also refuses a backup whose replay would need an unconfirmed record.

**Cost.** Such a group needs another backup, or services that have applied the block.

**Tests.** `refuses_to_discard_the_only_snapshot_of_a_pruned_log`, `discards_a_damaged_block_that_only_a_discarded_snapshot_covers`, `refuses_a_backup_whose_replay_needs_an_unconfirmed_record`.
