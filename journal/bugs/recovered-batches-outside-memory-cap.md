# The batches that a start reads are outside the declared memory cap

Found by the model developer who wrote [memory-cap.md](../memory-cap.md), from the code.

**Cause.** A running replica holds two chains above its final block, which the cap counts. Its log also keeps the batches of abandoned forks, and a start decodes all
of them and holds them until their lanes pass them. Eviction leaves 120 MiB, the scan of the newest segment adds up to 64, and damage 32. A decoded message of 13 bytes takes 85,
so the calculated worst case is about 1.4 GiB. Nothing is evicted while the prepared chain is unreadable. It takes many views that order forked lanes and finalize none of them.

**Attempt.** A term of 1,296 MiB raised the cap of 40 members from 1,057 to 2,353 MiB, and failed the test of its target. Every replica with a `max_memory_bytes` between
those would refuse to start, and none would use less, so it was not kept.

**Second attempt.** A prototype returned only the prepared chain and the own lanes. It passes the test, and fails seven others of storage. Among them are
`starts_before_a_damaged_block_and_keeps_serving_later_ones` and `keeps_synced_records_and_state_across_repeated_power_losses`, so it was not kept. Disaster recovery also takes
batches from disks that did not prepare them, and `171778e` stored batches without a block.

**Fix.** A start loads the prepared chain, the own lanes, and the newest 16 MiB of the other batches by their charge, which bounds the decoded size. It still verifies the rest, and keeps
their locations. Disaster recovery and copies load everything.

**After damage.** A start that could not read its prepared chain, or that damage set back, still loaded everything. It now adds only the batches that no readable proposal leads to, with their ancestors,
and the reverted ones. Loading only the readable part of the chain was tried first, and failed `evicts_no_batch_while_a_proposal_of_the_prepared_chain_is_missing`.

**What remains.** Those additions are not in the declared memory: one chain per damaged proposal, and 32 MiB of reverted batches, or by calculation 210 MiB if their messages are the smallest.

**Tests.** `start_reads_only_the_batches_that_the_declared_memory_counts`, `start_without_its_prepared_chain_reads_only_the_batches_that_the_declared_memory_counts` and
`start_reads_the_old_batches_of_a_prepared_chain_whose_first_proposal_is_missing`.
