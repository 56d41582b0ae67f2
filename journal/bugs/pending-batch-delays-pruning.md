# A batch that was pending for long delays pruning (open)

A model's review raised it, and a model developer reproduced it in storage, but not on real processes.

**Cause.** `prune_below` keeps each batch that was pending at the first retained segment and has been ordered since, at the location
in that segment's manifest. The block may refer to a later copy. By reading, the delay ends when the first retained segment follows the
block that ordered the batch, so after about one retention period.

**Not fixed.** No change was attempted. Only the ordering block states which copy it needs, and no index maps a batch to that block.
A later manifest is no substitute, since it can list the copy of an unfinished repair. A wrong choice would delete retained data.

**Test.** `prunes_below_a_block_whose_batch_was_pending_since_height_1` is an expected failure. Its assertion holds without the early copy.
