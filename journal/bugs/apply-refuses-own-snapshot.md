# `recovery apply` refused a disk that held only a snapshot of the plan

A model tester of the operator's tools found it on real processes. A signer with a lost disk started before its `apply`, restored the snapshot of the closing block, and stopped before it had fetched a block.
`apply` failed with "holds a block that the plan lacks". Moving the directory away deletes the signer's nonce, so two such signers left no quorum.

**Cause.** `check_prefix` accepts a log without blocks only up to the backup's height, and both snapshots of a recovery are above it.

**Fix.** `apply_plan` replaces a log that has no block and stores the plan's epoch proof. The import keeps the signing state, and moves the old files to `replaced-log-N/`. Without that proof it still refuses.

**Sibling.** The snapshot of the approvals' block, whose disk has the proof above its final height.

**Cost.** None.

**Test.** `keeps_the_vote_of_a_signer_that_has_restored_only_a_snapshot_of_the_plan`.
