# Filler from one member stops a group that has a service

Found by a model tester, on real processes with default settings. One member of four submitted tiny valid messages. With 100 µs of further work per message in the others' services,
2 to 3% of the honest messages were saved during the filler, and none in the 20 s after it.

**Cause.** Only the entry replica limited load by the service's speed, and it counted every delivered message. The honest members thus left all of the services' time to the filler, which the leader ordered at 17,500 messages/s.

**Fix.** The members state their services' rates, and [divide that time](../service-shares.md). The leader holds each member to its share, a member refuses only beyond its own, and a leader that exceeds the shares is replaced.
The same case now saves every honest message.

**Tests.** `filler_uses_only_its_share_of_nearly_equal_services`, `leader_that_orders_its_filler_beyond_the_share_is_replaced` and the others in the simulator's `service_shares.rs`. Its expected failures show what remains.

**Cost.** About 12 bytes in the statuses without a slice, in groups with a service, and more `busy` at the start of a burst.
