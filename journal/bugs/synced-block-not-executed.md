# A replica panicked on a synced closing block

Found by a sweep of 20,000 simulator seeds, in two of them: `epochs holds the applied epochs`. It was not reproduced on real processes.

**Cause.** The pipeline's invariant is that its held prefix is executed in the ledger. A block behind a missing body can have a resolved body, but is not executed.
When the sync delivered the missing block, that successor joined the held prefix without an execution, and the sync's next delivery took it as executed and returned no block.
In `66b9789` that only repeated the delivery. Since the fix for forged certificates of closed epochs, the replica takes it for a false summary: it dropped the
certificate and stopped asking its honest sender. A closing block was then delivered without a certificate, so the next epoch was not appended.

**Fix.** `finalize_synced_block` executes the held prefix before it returns, as `update_pipeline` does. No other function extends that prefix.
A synced block is now refused only for a false summary, which is never checked that way at a closing block.

**Cost.** None: the same blocks are executed, one step earlier.

**Test.** `finalizes_a_synced_block_whose_body_was_resolved_behind_a_missing_one`. Both seeds pass.
