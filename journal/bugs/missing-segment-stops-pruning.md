# A missing old segment stopped the replica at its next pruning

Seen once by a model tester of storage, who deleted a segment of a running replica.

**Cause.** Pruning reads the manifest of the first retained block's segment, and treated a failure to open it as a failed write.

**Fix.** Pruning waits until the first retained block is in another segment.

**Test.** `keeps_running_if_the_segment_of_the_first_retained_block_is_deleted`.
