# A new subscription failed during an outage

A model tester started `stockade subscribe` while no member accepted connections, and it exited. Both libraries took a group that was never reached for a wrong configuration.
They now do so only if `f + 1` members accept connections and still serve nothing, as with wrong TLS options or another group.

**Cost.** A subscription with wrong addresses waits too. It names the refused connections in its outage, which the command prints.

**Tests.** `new_subscriber_waits_while_no_member_accepts_connections`, `test_new_subscription_waits_while_no_member_accepts_connections`.

A second model tester found that Python still failed behind nginx, whose 502 it took for an accepted connection. It now counts a gateway error as a host that is down (`test_gateway_error_of_a_proxy_counts_as_a_host_that_is_down`).
That tester also found a regression: a subscription with a refused certificate waited for good, since the list of failed handshakes lacked its text. The library now lists the texts of a host that is down instead (`test_connects_with_mutual_tls`).
