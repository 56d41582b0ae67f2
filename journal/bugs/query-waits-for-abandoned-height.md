# A query after a recovery waited for an abandoned height

A model that reviewed the clients suspected it, and the tests below reproduced it: `query_service` ended as unavailable after 40 s.

**Cause.** The default `min_height`, the highest verified block, was fixed at the start of the call. A recovered log can end below it.
The Rust client also did not look for later epochs while all members timed out, so its later calls failed too.

**Fix.** Both clients lower a default `min_height` once they have discarded the abandoned blocks, and Rust checks the epoch after timeouts.
The first query after such a recovery still takes one round of timeouts.

**Test.** `query_does_not_wait_for_a_height_that_a_recovery_has_abandoned` and `test_query_does_not_wait_for_abandoned_height`.
