# Behind `nginx.conf`, readers that waited for a result made most submissions fail

Found by three model testers, on real processes. A read of a future result ends as 503 after 10 s, and 47 to 80% of other clients' submissions then got 502.

**Cause.** With `http_503` in `proxy_next_upstream`, nginx counts each 503 as a failure of the replica, and disables that replica for all clients.

**Fix.** The shared upstream counts only failed connections. A read that got 503 is repeated through a second upstream with `max_fails=0`.
That setting alone would have sent every fourth request to a dead host, for 3 s each. Removing `http_503` alone would have ended the failover of reads.

**Tests.** `test_reads_that_end_as_unavailable_disable_no_replica`, and `test_read_that_one_replica_cannot_answer_is_repeated_at_another` for the failover.
