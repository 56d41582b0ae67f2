# An archive with links to only a quorum stayed behind beside false claims

Found by a model's review. `f` members claimed blocks that the archive's other linked peers had pruned, and served none. It neither replayed nor restored, and so did not vote.

**Cause.** A slow replay started a download only if `f + 1` peers lacked the block, and only `f` correct peers had a link.

**Fix.** It also starts one if a peer lacks the block and at most `f` peers claim it.

**Cost.** The archive sees the same if the claimants are correct and slow, and the others lie. It then restores although the blocks exist. That once risked their loss,
but the holders now [keep the blocks of an archive's gap](../racing-the-pruning.md). A replay that stays slower than the log would lose them as well.

**Test.** `archive_with_links_to_only_a_quorum_restores_despite_a_false_claim`, which was an expected failure. It replaces a test that asserted the wait.
