# An empty member could not pass a batch that a recovery had lost

A model tester of storage found it by reading, and a model developer reproduced it on real processes.

**Cause.** If the only backup has a damaged batch, no member of the recovered group has it. A member that started empty had to execute that block, and takes
a snapshot only in place of blocks that its peers have pruned. Without retention it waited for good, and was not ready.

**Fix.** A member that cannot read a requested entry says so, instead of answering as if it lacked the block. Once `q - 1` members have said that, the syncing replica fetches the block's
record from `f + 1` members, as a repair does, and delivers its result without that entry. Storage keeps the block as damaged, so a repair still takes an intact copy if one appears.
No timeout is involved, so a slow link skips nothing. The fetching of retained blocks below a snapshot waited at such a batch too, and omits it on the same evidence.

**Cost.** One more response body. The intact batches of the same lane in that block are not copied.

**Test.** `empty_member_catches_up_after_a_recovery_that_lost_a_batch`, `omits_a_retained_batch_only_if_it_is_damaged_at_a_quorum_without_the_replica`,
`skips_an_entry_only_if_it_is_damaged_at_a_quorum_without_the_replica` and
`takes_the_result_of_a_block_with_a_lost_entry_only_from_f_plus_one_members`.
