# One read aborted a replica at its limit on threads

Found by a model tester of publicly known failure patterns.

**Cause.** Tokio starts a blocking thread on demand, and panics if it cannot.

**Fix.** Four read threads start with the API.

**Test.** `read_starts_no_thread`.
