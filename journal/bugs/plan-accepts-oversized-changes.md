# `recovery plan` accepted changes that exceed a record

A model tester of the operator's tools gave 40 members addresses of about 100 characters. The plan was written, and only the 27th `sign` failed.

**Cause.** Each approval contains all changes, and governance ignores a record above `MAX_RECORD_BYTES`. No approval was encoded before a quorum had signed.

**Fix.** `Recovery` checks the size before each round up to the approval, so `plan` refuses and names the limit. That includes the round of a pending epoch change, which ends the signers' voting.

**Cost.** None. The limit remains, so such a recovery needs shorter addresses.

**Test.** `refuses_changes_that_exceed_a_record_before_the_first_signature`.
