# Fetched results never got the signatures of a quorum

Found through the ledger, which imports only a transfer that a quorum has signed. Two of four services had applied it, and the other members then restored a snapshot above it.

**Cause.** The reconciler took a block with `f + 1` current signatures as complete. The members that fetched it afterwards were never asked.

**Fix.** A block is complete with a quorum of current keys. The rounds for that run only in the background, and only after the block is readable, so neither a read nor readiness waits for them.
While fewer members than a quorum have results, the window is deferred without a request or a read of the log. Members now also sign again once a change of keys leaves less than a quorum.

**Tests.** `quorum_signs_the_results_that_it_has_fetched_from_f_plus_one_holders`, `quorum_signs_fetched_results_whatever_f_members_answer`, and on sockets
`quorum_signs_a_result_that_only_f_plus_one_services_have_computed`.
