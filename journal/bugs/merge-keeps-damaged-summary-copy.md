# A merged backup kept a damaged copy of a summary

Found by a model that followed a model tester's lead about the `summaries` file. Damage to that file alone has no effect. But if every backup had lost a block's record, and the first had a damaged copy of its summary,
the merged backup could prove no range across that block, although another backup had the summary.

**Cause.** The merge took the first copy that stated the right height.

**Fix.** A later source replaces a copy if the next summary states its digest.

**Cost.** One more read of 124 bytes per block and source.

**Tests.** `takes_the_intact_summary_copy_of_a_block_that_every_backup_has_lost`, `reads_appends_and_copies_every_block_whatever_the_summaries_file_holds`.
