# One retired key completed the certificate of a dropped block

A model developer found it by reading, and a second one reproduced it against the Rust client. The Python test shows it with real replicas behind a hostile proxy.

**Cause.** A client accepted a closed epoch's certificate if more than `f` current keys attested it. That shows that a correct member voted to commit the
block, but a view change can drop a block with fewer than `q` commit votes. A key that was retired since could add the missing vote.

**Fix.** Both clients have `f + 1` current members confirm a block whose certificate has a quorum only with retired keys. `stockade verify` names those keys.

**Cost.** After any removal or key rotation, most earlier certificates need one `GetBlock` call per member, and `f + 1` reachable members that have the
block. Reading that history takes a further round trip per block. This was not measured.

**Not fixed.** If a quorum has pruned the block, the client accepts the certificate as before. Refusing it would make the history of a member without retention
unreadable after every removal. Proving it needs the chain of summaries up to the closing block, which the API serves only one block at a time.

**Tests.** `refuses_a_dropped_block_whose_certificate_one_retired_key_completes` and `test_certificate_that_one_retired_key_completes_needs_confirmation_unless_pruned`.
`test_refuses_dropped_block_that_a_retired_key_completes_after_pruning` is expected to fail.
