# A response was truncated while its client read it

Found by a model tester of the API, on real processes. A page that took over 60 s to read ended early with status 200.

**Cause.** A unary response was one chunk, and `idle_timeout_ms` restarts only when a chunk has been written. `TCP_NOTSENT_LOWAT` made this more frequent, because the socket had accepted the last megabytes.

**Fix.** Responses are split into chunks of 64 KiB. The tester's readers at 10 to 40 kB/s now get whole pages.

**Cost.** A client that reads 64 KiB per `idle_timeout_ms` keeps its response charged for longer.

**Test.** `response_that_is_being_read_may_exceed_the_idle_timeout`.
