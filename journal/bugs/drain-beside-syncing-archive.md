# `drain` counted an archive that was still syncing

Found by a model tester of the fixes, on real processes. One of two archives had started on an empty disk. `drain` gave no warning at the other, whose disk had the only copy of most pruned blocks.

**Cause.** `is_only_archive` counted the holders of the first block, which a syncing member claims at once.

**Fix.** A holder counts only if no linked peer has pruned the block after its stated height.

**Cost.** One member's false claim of pruning causes a needless warning.

**Test.** `is_the_only_archive_until_the_other_one_has_fetched_the_pruned_blocks`.
