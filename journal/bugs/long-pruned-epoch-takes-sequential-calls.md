# A pruned block of a long epoch cost one round trip per 1,024 later blocks

A model tester calculated over 3 minutes per day of log at 100 ms. Each range of summaries is verified against the one above it, but its heights are known in advance.
Both libraries now request up to 32 ranges at once. The number doubles while a round takes under a fifth of the request timeout, and halves otherwise, so a slow link still gets one range at a time.

**What remains.** The bytes are linear: 124 per block, or 268 MB per day at 25 blocks/s. A shorter proof needs a commitment to the summaries in the closing block, which stored epochs lack.

**Tests.** `summaries_of_a_long_epoch_are_fetched_in_few_round_trips`, `test_summaries_are_fetched_concurrently`.
