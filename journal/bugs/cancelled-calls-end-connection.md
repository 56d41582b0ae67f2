# Cancelled calls ended their connection, and raised the log rate

Found by a model tester of the documented promises. After a pause of 300 ms in which 30 calls timed out, the replica sent GOAWAY `too_many_resets`, and 49 of 50 saved submissions on that connection got no result.
Each such connection also logged a warning: 1,000 lines in 0.2 s.

**Cause.** h2 allows 20 streams that are reset before a handler has taken them, and one poll could read thousands. The log had no filter for libraries.

**Fix.** A cancellation ends the poll as early as a small DATA frame does, so at most 130 are pending, and that is now the limit. Raising the limit to the 1,024 concurrent streams would not suffice, since each
cancellation frees a stream for the next request. Libraries log only from the level `debug` on.

**Tests.** `cancelled_calls_do_not_end_their_connection`, seen failing with the limit of 20, and `client_cannot_raise_the_log_rate`.
