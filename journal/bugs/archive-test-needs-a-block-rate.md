# A test of archived results needs a block rate

Found by CI on a heavily loaded machine. The product was right.

**Symptom.** `test_only_archive_proves_a_result_after_the_other_disks_and_all_keys_are_replaced` failed with "timeout while waiting until the members have pruned index 0".

**Cause.** That wait also needs height 1,025 within 90 s, which is 88 ms per block. The test sets `block_interval_ms = 5`, but hosts that are short of CPU lengthen the interval as far as one block can carry the provisioned rate:
100 ms at the default capacity. The failing run reached height 864 at a steady 104 ms per block. No pin was involved: in a reproduction beside 12 busy loops on four cores, the members had pruned index 0 after 11 s.

**Fix.** The test's group has a `capacity_bytes_per_s` equal to the provisioned rate, which limits the interval to 20 ms, or 40 ms while load is shed. Its heights, assertions and timeout are unchanged.
Run side by side with 10 busy loops on four cores, the old test failed and the new one passed. A group with the new parameter made 17 blocks per second there, and the wait needs 11.4.

**Remaining limit.** Each message of the test waits for its block, so a machine on which one takes over 88 ms still fails it. Four concurrent writers gave only 20 blocks per second, and were not adopted.

**Other tests.** By reading, the longest other waits need a checkpoint, at most 512 blocks (`followers.rs` of the key-value tests), which take 52 s at 100 ms. They are unchanged.
