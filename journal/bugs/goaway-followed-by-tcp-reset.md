# A graceful GOAWAY ended in a TCP reset, which discarded replies

Found by a model tester, in 2 of 48 runs of `burst_of_calls_whose_streams_do_not_fit_gets_busy` on a busy machine.

**Cause.** The replica closed the socket as soon as it had written its last reply. An HTTP/2 client still sends window updates and the bodies of
refused calls. The kernel answers those with a reset, and the client loses the replies that it has not read.

**Fix.** The replica closes only its direction, and discards input until the client closes or `request_timeout_ms` ends.

**Test.** `frames_that_cross_the_last_goaway_cause_no_tcp_reset`.
