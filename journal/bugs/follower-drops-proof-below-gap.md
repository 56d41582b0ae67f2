# A follower answered `pruned` for up to 31 blocks that it held below a gap

Found by a model tester who copied a follower with one damaged block to a new one. The copy listed the 30 blocks below it as held, refused their messages, and could not be backed up.

**Cause.** The stream has one proof per 32 blocks. The head kept it only in memory until its certified block arrived, so a snapshot or a restart lost it.

**Fix.** The head and the backfill store each proof before the first block that needs it. The backfill also fetches held blocks without a proof again, and a gap of up to 1,024 blocks is crossed by
its summaries. An existing directory stays without that proof only if the gap is longer and no source has those blocks.

**Cost.** One more record per 32 blocks of a catch-up.

**Test.** `follower_has_or_obtains_a_proof_of_the_blocks_below_a_gap`.
