# One flipped bit in a backup's recent blocks lost the blocks after it

Found by a model tester of backups and recovery. It was a documented limit; the tester lost 1,950 of 2,050 messages to it. A model tester of the operator tools then lost all
messages of a pruned backup, in which no checkpoint remained usable.

**Cause.** The deduplication table needs every recent block, so the usable log ended below the damaged record.

**Fix.** The block is executed again from its stored proposal and batches, and kept if the summaries link it to a later certificate. If that fails, the replay
continues from a later snapshot. `apply` replaces a log that ends below the damaged block, and a backup with no usable state is refused.

**Test.** `rebuilds_a_damaged_block_record_and_keeps_the_blocks_after_it` and `continues_from_a_snapshot_after_a_damaged_block_that_cannot_be_rebuilt`.
