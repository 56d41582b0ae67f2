# A retry of a just-saved message got `outcome_unknown`

Found by a model developer with the record check, in two of four overloaded runs. The reply came within 10 ms, and said that the data was not in the log.

**Cause.** A frame can make a block final before the event loop handles the submissions, and the loop publishes the block only after them. The API then looked up the duplicate's index before it had that block.

**Fix.** The API waits until its head covers the index.

**Cost.** None.

**Test.** `retry_gets_its_receipt_if_the_replica_names_its_index_before_the_delivery`.
