# A learner confirmed the retry of a message that a recovery had lost

Found by a model tester of the fixes, on real processes. A learner kept running during a recovery from an old backup. It answered the retry with a receipt, while the group had another message at that index.

**Cause.** A learner refused only requests with the role `read`. A submission needs `write`, and a duplicate is answered from the local log.

**Fix.** A learner answers every request with the role `write` with `unavailable`, as it already did for a new message.

**Cost.** A retry must go to a member. The clients never contact a learner.

**Test.** `learner_serves_no_message_that_a_recovery_abandoned`.
