# Unread pages block other clients' reads of large messages

Found by a model tester of the API, on real processes. Four clients each requested a message of 2 MB and stopped reading. A fifth got `busy` for that message until `idle_timeout_ms` had closed their connections.

**Cause.** Unary responses are never evicted, and the reserve of `max_unsent_bytes` admits only 256 KiB per client. On loopback the socket accepted whole responses until `TCP_NOTSENT_LOWAT` was set; other links always had the bug.

**Open.** No fix was attempted. A unary page could be evicted and read again, as a subscription's is.

**Test.** `client_reads_a_large_message_beside_unread_pages_of_other_clients`, an expected failure.
