# `submit_timeout = Duration::MAX` made the Rust client loop

Found by a model tester of the clients and the API. During an outage the client allocated 1 GiB in 29 s and never returned.

**Cause.** The timer tick overflowed to a past time.

**Fix.** A timer waits at most one day, and is then set again.

**Test.** `submission_without_a_timeout_waits_through_an_outage`.
