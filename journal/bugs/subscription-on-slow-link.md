# Subscriptions failed on links that need 7 to 24 s for a page

Found by a model tester of the clients, with downlinks of 90 to 250 kB/s.

**Cause.** Rust counted an open stream without a page as an unreached member, so the first round ended the subscription. Python closed a connection whose ping waited 10 s behind the page, and doubled
its timeout only once per round of all members.

**Fix.** An open stream has reached the group. Python waits 25 s for a ping, and doubles its timeout after `f + 1` silent members, as Rust does.

**Cost.** Python replaces a connection whose packets are dropped after 35 s instead of 20 s.

**Test.** `subscription_continues_after_a_first_round_of_open_streams_without_a_page`, `test_connection_survives_a_ping_that_waits_behind_a_slow_page` and
`test_subscription_doubles_its_timeout_once_two_members_are_silent`.
