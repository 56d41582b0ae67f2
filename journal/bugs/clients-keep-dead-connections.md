# Clients kept dead connections

Found by a model tester of the clients and the API. After a firewall dropped its connections, the Python client saved nothing for
940 s. The Rust client never reconnected to a host that froze during a TLS handshake.

**Cause.** Python's channels had no keepalive, and Rust's TLS handshake had no timeout.

**Fix.** Python pings every 10 s and waits 25 s. The handshake times out after 5 s.

**Test.** `unanswered_tls_handshake_is_replaced` and `test_replaces_connection_whose_packets_are_dropped`.
