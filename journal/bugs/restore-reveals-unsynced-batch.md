# A restored backup made its intact source discard its signing state

Found by a model tester of the core, on real processes. One member was stopped under load, and its backup replaced another member's lost disk. Both then had to rejoin, which halted a group of four for good.

**Cause.** A stop can leave an own batch in the log that the signing state does not cover, and that was never sent. `backup restore` copied it. The restored member showed its signature to the source, which concluded that its disk was stale.
An unsent proposal was copied in the same way.

**Fix.** An import keeps no unordered batch and no unfinalized proposal: a backup that has one is imported block by block. The backup keeps them, because a recovery selects its prepared chain from them.

**Cost.** Most backups of a loaded replica now take that slower import, which keeps only the newest checkpoint.

**Test.** `restores_no_unordered_batch_and_no_unfinalized_proposal`. In the tester's script, none of eight groups now halts.
