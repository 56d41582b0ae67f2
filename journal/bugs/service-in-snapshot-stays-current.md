# A service that waits in a snapshot stays current

Found by a model tester, on real processes with default settings. A service took 60 s for a snapshot's first chunk. After 20 s it was `current` at height 10 of 99, and its replica was ready while queries timed out.

**Cause.** The lag in block time was computed only when a block had been applied.

**Fix.** It is computed from the newest delivered block whenever it is read, so it covers snapshots, queries and any other call. The time before a block that the service was waiting for does not count.

**Tests.** `service_that_waits_in_a_snapshot_is_lagging`, and `lag_rises_while_the_service_applies_no_block_but_not_during_a_stall_of_the_group`.

**Cost.** A replica is not ready while its service's capture exceeds `max_lag_ms`.
