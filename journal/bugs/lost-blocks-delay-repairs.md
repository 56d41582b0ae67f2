# Blocks that no member could read delayed other repairs by minutes

Found by a model tester of storage, on real processes. Beside eight lost messages of 2 MB, the repair of three older ones took 245 s instead of 5 s.

**Cause.** Jobs got their share of `MAX_FETCHED_BYTES` in descending order of height, so the lost blocks used it up again after each timeout.

**Fix.** Of the jobs that hold no batch, those with the most holders that have stated damage come last. A hostile member can only reorder the jobs.

**Open.** A lost block of which other batches were fetched keeps its share until its timeout, since they occupy memory (`repairs_a_block_below_partly_lost_blocks_without_a_timeout`).

**Test.** `repairs_a_block_below_lost_blocks_that_exceed_the_fetch_bound_without_a_timeout`.

**Later.** The fetchers named here were replaced, which closed the open points about fetching. See `../one-reconciler.md`.
