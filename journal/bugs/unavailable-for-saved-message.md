# Python raised `UnavailableError` for a saved message

A model tester of the clients saw it in the code. A new client whose first reply was lost, and whose other connections failed, reported that no
replica is reachable.

**Cause.** The check for a misconfiguration ignored attempts that may have been admitted.

**Fix.** Such a message ends as `OutcomeUnknownError`.

**Test.** `test_saved_message_whose_connections_fail_has_unknown_outcome`.
