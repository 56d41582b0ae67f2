# `recovery sign` took a refused TLS handshake for a stopped member

Found by a model tester of replicas, on real processes with mutual TLS. With `--tls-ca-file` and no client certificate, three members signed a second plan while a member of the first recovery ran, and the log forked.

**Cause.** `sign` looked for listeners only without any TLS option. Otherwise it ignored every failed call.

**Fix.** `sign` refuses if a member gives no usable answer and its `api_address` accepts a TCP connection. That also covers a wrong authority, an expired or denied certificate, and a timeout.

**Cost.** A hung or hostile member, or a proxy that listens for a stopped one, blocks `sign` until it is stopped or its address is blocked, or `--force` is passed. An address that drops packets delays `sign` by 10 s instead of 5 s.

**Test.** `signs_no_second_plan_while_a_member_of_the_first_recovery_is_reachable`.
