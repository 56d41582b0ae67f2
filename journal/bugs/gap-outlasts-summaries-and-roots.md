# An archive's blocks and results lose their proofs if its gap outlasts the summaries

**Found by** the developers, who had listed it as a known issue. A model that read the release found that one episode of low space suffices.

**How it showed.** The only archive was down, the others pruned beyond it and deleted their summaries and roots, and keys were then replaced. `stockade subscribe` got `unavailable` for the blocks below the gap,
no new archive fetched them, and the results of the range's last window had no valid proof.

**Cause.** The members deleted that data by age and under low space, without regard to where an archive had stopped, and gave none of it to a new disk.

**Fix.** They [pin](../gap-pins.md) the windows around an archive's last height. That entry has the costs, and what remains for followers and backups.

**Tests.** `client_verifies_the_blocks_below_a_gap_whose_summaries_no_member_has`, `pinned_digests_outlast_every_disk_and_prove_the_blocks_below_a_long_gap`,
`archive_proves_part_of_a_window_with_the_roots_that_the_members_have_pinned`, `test_digest_that_f_plus_one_members_have_pinned_proves_a_block`.
