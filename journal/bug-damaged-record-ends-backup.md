# One flipped bit in a backup's recent blocks lost the blocks after it

Found by a model tester of backups and recovery. It was a documented limit; the tester lost 1,950 of 2,050 messages to it.

**Cause.** The deduplication table needs every recent block, so the usable log ended below the damaged record.

**Fix.** The block is executed again from its stored proposal and batches, and kept if the summaries link it to a later certificate.

**Test.** `rebuilds_a_damaged_block_record_and_keeps_the_blocks_after_it`.
