# A backup ended below an unconfirmed repair without an error

Found by a model tester of the fixes. After a repair from a single holder, `backup create` succeeded with 34 of 212 blocks, and a recovery dropped the others.

**Cause.** Rebuilding a record needed the block's proposal, which a catch-up does not store. The report listed only unreadable records as damage.

**Fix.** The block is executed from the header and the batches of its unconfirmed record. If that fails, the blocks from it on are reported as damaged.

**Cost.** As for every rebuilt record, `create` and `verify` name it and exit with 1, until the replica has confirmed it.

**Test.** `keeps_or_reports_the_blocks_from_an_unconfirmed_repair` and `rebuilds_an_unconfirmed_record_in_the_replay_range_instead_of_replaying_it`.
