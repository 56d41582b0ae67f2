# One bad sector destroyed both copies of an epoch proof

Found by a model tester of storage. The restarted replica stayed in epoch 0, did not vote, and aborted at the next adoption.

**Cause.** The copies were adjacent, and a start accepted a checkpoint without the proofs of its epoch.

**Fix.** A page of padding separates the copies. If both are lost, the replica starts below the closing block and catches up.

**Cost.** 4 KiB of log per epoch.

**Tests.** `keeps_an_epoch_proof_if_the_page_before_its_closing_block_is_lost` and
`starts_below_the_closing_block_if_both_copies_of_an_epoch_proof_are_lost`.
