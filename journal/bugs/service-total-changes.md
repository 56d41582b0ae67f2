# An ignored write increased `total_changes`

Found by a model tester of the fixes, before the release. A service that detected duplicates with `OR IGNORE` and `total_changes` redeemed a voucher three times, and diverged beside services of 66b9789.

**Cause.** The digest's BEFORE triggers inserted a key before SQLite resolved the conflict, and that insert counted.

**Fix.** BEFORE triggers log their keys in memory. AFTER triggers write as many rows as those of 66b9789, so a statement adds the same count under both. Absolute values differ between replicas, as they always did.

**Cost.** Two more triggers per table, and up to `MAX_KEY_COUNT` keys in memory for each table that a block writes.

**Test.** `test_total_changes_increases_as_in_the_previous_release`, whose counts were read from 66b9789. The tester's three cases pass on real processes.
