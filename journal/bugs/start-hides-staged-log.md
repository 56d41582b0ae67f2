# A start after an interrupted import lost the staged signing state

A model tester of storage and recovery found it by reading. If the replica started after a power loss between two renames of `recovery apply`, it created an empty log,
and the signer could no longer get its vote.

**Cause.** Only the offline commands completed an interrupted installation.

**Fix.** Opening or initializing a data directory completes it.

**Test.** `keeps_the_vote_of_a_signer_whose_replica_starts_after_an_interrupted_import`.
