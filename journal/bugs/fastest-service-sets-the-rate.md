# One faster service makes all others lag without a bound

Found by two model testers, on real processes with default settings. Under overload, the client library moved the load to the member whose service took 2 ms per message instead of 5 ms.
The other three were `lagging` after 18 s, so no new result had a proof.

**Cause.** Each member admitted by its own service's speed, although a result needs `f + 1` services.

**Fix.** Members admit by [the rate of a quorum's services](../service-shares.md). In the same case all four services stay within 30 blocks, and the excess gets `busy`.

**Tests.** `member_with_the_only_fast_service_refuses_what_the_others_cannot_apply` with real replicas, and `overload_follows_the_services_of_a_quorum` in the simulator.

**Cost.** Under overload, the group saves only what those services apply.
