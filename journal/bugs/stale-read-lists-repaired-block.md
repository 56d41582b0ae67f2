# A read that overlapped a repair listed the block as damaged again

`repairs_a_damaged_prepended_block` failed once on a loaded machine: the repaired height was still listed.

**Causes.** The fixture waited for a sync, which covers the main log but not the earlier log. A delay of 100 ms in each operation on the earlier log reproduced the failure.
A model tester found a second way by reading: a failed read of the replaced record listed its height after the repair had cleared it, which caused a needless second repair.

**Fix.** The fixture waits with `flush_items`. A reader lists damage only while its record is the readable one, under the lock that publishes records.

**Test.** `read_that_began_before_a_repair_does_not_list_the_repaired_block`.
