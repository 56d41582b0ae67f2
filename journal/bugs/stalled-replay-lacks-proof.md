# A stalled replay left blocks without a certificate

Found by a model tester of the promises, on real processes. A new archive replayed 12 blocks from the only archive, which died. Reads stayed `unavailable`, and a backup had none of the blocks.
The same cause made `new_archive_keeps_its_replayed_blocks_if_their_source_loses_them` fail in 2 of 8 runs, and a retry in that test hid it.

**Cause.** The certificate of a range of 32 headers was stored only with the range's last block.

**Fix.** The range's summaries and certificate are stored before its first block; see `../one-reconciler.md`. The retry is removed.

**Tests.** `new_archive_proves_and_backs_up_the_last_block_of_its_stalled_replay`, `first_uncertified_block_of_each_range_comes_with_a_proof_of_the_range`, and the group model.
