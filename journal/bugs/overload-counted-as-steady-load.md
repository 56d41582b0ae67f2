# An overload counted as steady load

The lead, a model, found it in the testbed's `overload` scenario: the p99 of saved messages was 2.5 s, against a limit of 2 s and 1.0 s in 66b9789.

**Cause.** Steady load may queue for a second. A lane compared the rate of submissions that it received with the rate before the delay, which
includes the onset of an overload. Refused clients pause, so the received rate fell below that reference, and the overload was exempt from the delay limit.

**Fix.** A refusal resets the reference rate. It is measured again only while no limit applies. The scenario's p99 is 1.3 s in one run.

**Cost.** After a refusal, steady load has no exemption until about 3 s after the limit ends. Until then the lane admits as in 66b9789.

**Test.** `overload_has_a_short_queue_although_refused_clients_pause`: the mean latency is 639 ms, and 905 ms without the fix.
