# A half-closed connection got no receipt

Found by a model tester of publicly known failure patterns. After `shutdown(SHUT_WR)`, JSON submissions were saved without a
response.

**Cause.** hyper's `half_close` was off.

**Fix.** It is on. The request of a client that has disconnected now holds its connection until it is answered. A model
tester of the clients showed that a streaming call is never answered, so gRPC now needs HTTP/2.

**Test.** `half_closed_connection_gets_its_receipt` and `streaming_call_cannot_outlive_a_closed_http1_connection`.
