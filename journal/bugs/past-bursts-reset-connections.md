# Past bursts made the replica reset connections

Found by a model tester of the documented promises. One address kept 70 channels, and made 100 concurrent calls on each in turn. 2,500 of 7,000 calls failed without a reply.

**Cause.** h2 never shrinks a connection's stream tables, so a connection is charged for its highest concurrency until it closes. A charge that did not fit closed the connection.

**Fix.** Beyond half of the budget, a connection gets a graceful GOAWAY if at least 16 of its charged streams, and at least half, have ended. All 7,000 calls then got receipts, as did 8,000 on 16 channels.
Letting a client exceed its own budget was rejected, because it would take the memory of other clients.

A connection whose charge did not fit was still closed, until [limits paused reading instead](../api-connections.md).

**Test.** `earlier_bursts_on_other_connections_cost_no_reply`, seen failing without the GOAWAY.
