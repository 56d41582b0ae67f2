# A long-lived Rust client whose key is denied gets no `Forbidden`

A model tester of the clients gave the lead. On real processes, a submission after the denial ended as `OutcomeUnknown` after 40 s. The Python client and both subscriptions reported `Forbidden`.

**Cause.** The dispatcher reported the failure of every member only if it had never reached the group.

**Fix.** As in Python, it also does so if `f + 1` members last replied `forbidden` and no other failure is a reply. A message that may be admitted is still retried until its timeout.

**Test.** `client_whose_key_is_denied_after_a_receipt_gets_forbidden` and `message_whose_receipt_was_lost_is_never_called_forbidden`. On real processes the error takes 0.1 s, and the client continues once the key is permitted again.
