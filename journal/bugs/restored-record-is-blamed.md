# A correct member was removed for a record that it had restored

Found by a model tester of the operator's tools, on real processes. A hostile member added a lane's preceding batch to the records below the snapshots of its pruned backup. That backup passed verification,
and members that later fetched those blocks from the restored member complained until it was removed.

**Cause.** Only the replay checked where a lane's range starts, and it begins at a snapshot. The fetch of retained blocks and the repair blamed every record that differed from the agreed one.

**Fix.** Verification checks each range against the preceding headers, and each intact batch of a damaged block against its range. A lane's first retained range, and which copy of a duplicate was delivered,
cannot be verified without the pruned state. A well-formed record that differs from the agreed one is therefore no longer blamable. It is still not stored.

**Cost.** A hostile holder that sends such a record is treated like one that sends nothing. A restored member still vouches for those two fields, so with `f` hostile members it can pass them on.
They do not change a message, its index or its receipt.

**Test.** `refuses_false_lane_ranges_below_the_snapshot_of_a_pruned_backup`, `blames_no_holder_whose_restored_records_differ_from_the_agreed_ones` and `blames_no_holder_for_a_part_of_another_record`.
