# A half-closed connection got no receipt

Found by a model tester of publicly known failure patterns. After `shutdown(SHUT_WR)`, JSON submissions were saved without a
response.

**Cause.** hyper's `half_close` was off.

**Fix.** It is on. The request of a client that has disconnected now holds its connection until it is answered.

**Test.** `half_closed_connection_gets_its_receipt`.
