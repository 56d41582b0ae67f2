# An only archive with a gap was healthy

Found by a model tester. The archive lacked 1,941 blocks, `doctor` said HEALTHY, `stockade_missing_retained_blocks` was 0, and `stockade_first_index` was 28,661 although the log held index 0.

**Cause.** The count covered only blocks that a peer claimed while the replica waited for them. The index was that of the newest range.

**Fix.** The count covers every retained block that the log lacks, as at a follower. It is a warning, and `StockadeReplicaIncomplete` fires after 30 minutes. The index is that of the oldest range.

**Test.** `only_archive_with_a_gap_is_degraded_and_exports_the_gap`, and `alerts_test.yml`.

**Cost.** An archive stays degraded while no member has its gap, also if it joined after the others had pruned.
