# Stopped services freeze the group's rate

Found by a model tester, on real processes with default settings. One message took 500 ms, and two of four services then stopped. The other two members refused 91% of 200 cheap messages a second, without an end.

**Cause.** A service in an outage stated its last estimate, which only an applied block changes. With `f + 1` such services, that estimate was the group's rate.

**Fix.** After 5 s of block time without an applied block, a service in an outage states no limit, like a member that is down. In the same case 837 messages are refused, 819 of them in the first 5 s, and none after 10 s.
Beside at most `f` running services it takes 3 s longer, until the last statements expire.

**Tests.** `stopped_services_leave_the_rate_to_the_running_ones`, `service_in_an_outage_withdraws_its_estimate_until_it_applies_a_block`.

**Cost.** A stopped service now counts as one of the `f` faults. Filler has no limit while at most `f` services run. [A hostile leader's filler](leader-filler-makes-services-lag.md) and [unresponsive services](unresponsive-services-lower-the-rate.md) were fixed later.
