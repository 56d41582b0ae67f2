# A new subscription failed during an outage

A model tester started `stockade subscribe` while no member accepted connections, and it exited. Both libraries took a group that was never reached for a wrong configuration.
They now do so only if `f + 1` members accept connections and still serve nothing, as with wrong TLS options or another group.

**Cost.** A subscription with wrong addresses waits too. It names the refused connections in its outage, which the command prints.

**Tests.** `new_subscriber_waits_while_no_member_accepts_connections`, `test_new_subscription_waits_while_no_member_accepts_connections`.
