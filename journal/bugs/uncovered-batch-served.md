# A hostile member made cleanly stopped replicas discard their signing state

Found by a model tester of the protocol. A replica was stopped during a stalled sync. After its start, the hostile member requested an empty batch with a
predictable digest, and showed it to the replica as a forgotten signature. With two such replicas of four, the group halted for good.

**Cause.** The log had the batch without the signing state that covers it, and a start made every stored batch available to requests.

**Fix.** A start restores an own batch only on the hash chain of a signed lane tip, or of a tip in a block that the replica voted for. The simulator's
signing checker now requires that of every own batch in every frame; it had skipped those of ended incarnations.

**Cost.** None.

**Test.** `own_batch_that_the_signing_state_does_not_cover_is_not_served_after_a_restart`.
