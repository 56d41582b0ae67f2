# A service that is 40 s behind counts as current

Found by a model tester of the clients, on real processes with default settings. A burst of 900,000 small messages in 10 s was admitted, and `wait_for_result` of another client's saved message failed after 40 s.
The replica was still ready, with 127 of 272 blocks applied. Nothing was lost.

**Cause.** Lag is measured only in blocks, and a full block takes a Python service much longer than the block interval.

**Open.** No fix was tried. The block time between the applied and the delivered block could count too, but a new rule for `busy` could halt admission elsewhere, as after an outage between two blocks.

**Test.** `service_that_is_a_minute_behind_is_lagging` is expected to fail. It shows the missing rule, not the burst.

**Later.** `service_that_is_a_minute_behind_is_lagging` is now an ordinary test, and passes.
