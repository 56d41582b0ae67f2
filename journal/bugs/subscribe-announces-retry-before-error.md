# `subscribe` announced a retry before its final error

`subscribe --results` printed "no replica serves the log; retrying" and then exited with `pruned`, for results from before an upgrade. It did the same for a group that it had never reached.

**Cause.** The command printed the subscription's outage before it examined the result of the call.

**Fix.** It returns the error first. The note still appears if confirming that error outlasts the poll interval of 1 s.

**Test.** `subscribe_announces_no_retry_before_a_final_error`.
