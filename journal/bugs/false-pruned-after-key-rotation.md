# `pruned` for history that an archive served, after key rotations

Found by two model testers of the clients. Three of four members had pruned, and two keys were rotated.

**Cause.** The archive's certificate needed retired keys, and no `f + 1` members could confirm it. That counted as an invalid answer, so the quorum's `pruned` was final.

**Fix.** Such an answer has its own failure kind, `unproven`, and turns `pruned` into `unavailable`. A Rust subscription counts a page whose proof outlasts its stall timeout
in the same way. A subscription returns that error instead of waiting, so that a hostile member cannot hold it.
[Proving such blocks](retired-key-completes-dropped-block.md) is a separate fix.

**Cost.** A hostile member can turn `pruned` into `unavailable`. The client cannot tell it from an archive.

**Test.** `history_that_one_member_serves_without_sufficient_proof_is_not_pruned` in both clients.
