# Colluders left the other members almost no deduplication entries

Found by a model tester of the protocol. Six of 19 members each filled half of the free entries in turn, and nothing more was saved.

**Cause.** A member's count was compared with the free entries only when it added one, so `f` members left `1 / 2^f` of the table.

**Fix.** Under rules version 2, half of the table is reserved for the members in equal parts, and the rest is a pool.

**Cost.** One entry replica can use its reserve and a quarter of the table, instead of half of it.

**Tests.** `honest_members_keep_their_reserves_after_colluders_fill_the_table_in_turn`, and the unit tests of `dedup.rs`.
