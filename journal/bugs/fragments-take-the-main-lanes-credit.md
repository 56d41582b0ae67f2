# Small messages waited for credit behind a large one

Found by a model tester in traces of a skewed burst. After a member had sent a large message, its small ones waited a round trip, and their clients left it.

**Cause.** Both lanes spent one credit, of which fragments left one batch.

**Fix.** Fragments have their own credit, which adds up to 10 bytes to a header with grants. See [the design](../skewed-bursts.md).

**Test.** `fragments_spend_no_credit_of_the_main_lane`.
