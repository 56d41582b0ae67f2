# A backup lacked a block that its member had pruned and fetched again

Found by a model tester of the fixes. Each backup of an intact archive reported a damaged block, whose messages a restore lost.

**Cause.** Pruning deletes whole segments, so the main log keeps records of pruned heights whose batches are deleted. A copy and a rebuild of the height index treated them as repairs of the earlier log.

**Fix.** Indexing skips a record below the main log's first height that precedes the pruning to that height. The segments' manifests give that position.

**Cost.** While an earlier log exists, indexing a segment reads a logarithmic number of manifests.

**Test.** `prefers_a_prepended_block_to_its_pruned_record_in_the_main_log`.
