# One retired key completed the certificate of a dropped block

A model developer found it by reading, and a second one reproduced it against the Rust client. The Python test shows it with real replicas behind a hostile proxy.

**Cause.** A client accepted a closed epoch's certificate if more than `f` current keys attested it. That shows that a correct member voted to commit the
block, but a view change can drop a block with fewer than `q` commit votes. A key that was retired since could add the missing vote.

**Fix.** Both clients have `f + 1` current members confirm a block whose certificate has a quorum only with retired keys. `stockade verify` names those keys.

**Cost.** After any removal or key rotation, most earlier certificates need one `GetBlock` call per member, and `f + 1` reachable members that have the
block. Reading that history takes a further round trip per block. This was not measured.

**Pruned heights.** The first version accepted the certificate if a quorum had pruned the block and more than `f` current keys attested it. That still accepted a dropped
block. It refused every other certificate, so a model tester of the clients could not read an archive after two key rotations.

The member that served such a block now proves it with the summaries of its descendants, through `GetBlockRange`. One call suffices if more than `f` current keys attest
a block 1,024 heights later: no release holds that many blocks above the final ones, so the first correct member that prepared it had finalized the earlier block. Otherwise
the client follows the summaries down from the epoch's closing block, and keeps one digest per 1,024 heights.

That walk reads every later block record of the epoch once per client. In a long epoch it exceeds the request timeout, so calls failed as `unavailable` until their
repetitions had completed it. [The libraries now repeat them](long-pruned-epoch-is-unverifiable.md). A replica of an earlier release cannot serve the call.

**Tests.** `refuses_a_dropped_block_whose_certificate_one_retired_key_completes`, `descendants_prove_pruned_blocks_that_rest_on_retired_keys`,
`refuses_a_forged_block_at_a_height_that_a_quorum_has_pruned`, and `test_retired_keys.py`.
