# Paused subscriptions blocked the other calls of a Rust client

Found by a model tester of the connectors. Beside 100 paused subscriptions, every other call of that `Client` timed out. Python was not affected.

**Cause.** Sixteen unread streams with a window of 4 MiB each used the connection's window of 64 MiB.

**Fix.** The connection has the largest window of HTTP/2, which covers 511 streams. A replica admits 64 subscriptions per client by default.

**Cost.** Every paused subscription can now buffer its 4 MiB.

**Test.** `paused_subscriptions_do_not_block_other_calls_on_their_connection`. On real processes, the tester's calls take 0.1 s, and all 64 consumers that wait for results finish.
