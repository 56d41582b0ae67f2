# Each new leader timed out while it fetched the chain from one holder

Found by a model tester of view changes: 22 processes, 7 down, a burst of 9 MB, and a proxy that limits each pair of members to 400 or 150 kB/s. No block became final for 78 s to over 140 s.

**Cause.** A leader proposed megabytes that the links could not disperse in time, and was replaced as their only holder. With `f` members down its report is needed, so each later leader had to fetch
that chain from it before starting its view. Traces showed all 15 reports and up to 3.3 MB lacking at the end of each view. The next leader began the transfer again.
The simulator limits only uplinks, where the stall is 3 s, so the test limits each pair.

**Fix.** Owners already send every batch that is not final to a new leader, each on its own link. `Orderer::supply_anchor_batches` takes the lacking ranges from those batches and from the leader's own,
under the same digest check as a response. No frame, record or timeout changed.

| Longest interval without a block, s | Before | Before, without `MAX_BACKOFF_TOTAL` | After |
|---|---|---|---|
| Processes, 400 kB/s | 35, 42, 73, 98 | 5, 16, 90 | 7, 11, 11, 13, 24 |
| Processes, 150 kB/s | over 88, 121 and 141 | | 44, 46, 55 |
| Simulator, 22 members, 250, 200 and 150 kB/s | 105, 98, 93 | 86, 86, 87 | 16, 29, 38 |
| Simulator, 13 members, the same rates | 44, 56, 68 | 51, 59, 77 | 9, 19, 31 |

**The limit on the backoff** counts no bytes at a replica whose view has not started. Before the fix, it changed the simulated stall by -9 to +19 s. The process runs of 5 s and 16 s ended within five views, about when the multiplier first doubles.
With the fix, all six simulated stalls are equal with and without the limit, so it was kept.

**Failed attempt.** Owners that withheld their batches until the view had started left stalls of 36, 52 and 61 s at 400 kB/s, so the resent batches were not the cause.

**Cost.** Until its view starts, a leader looks up each lacking range in every step.

**Test.** `new_leader_completes_the_chain_of_a_slow_holder_from_resent_batches`.

## Open

- At 150 kB/s per pair, views start, but leaders still propose at the configured capacity, and repair responses fill the queues. [A send window](slow-links-replace-honest-leader.md) cost too much throughput.
  Five simulated seeds stall for 29 to 39 s at that rate, and for 77 to 86 s at 100 kB/s (77 to 93 s without the limit on the backoff, and over 300 s before the fix).
  `orders_a_burst_within_30_seconds_at_100_kb_per_s_per_pair` passes since the [allocation](../allocation.md) paces its burst; the other seeds were not run again.
- With syncs of 2.5 s and `f` members down, a leader's crash stalls 22 processes for about 160 s, and the idle simulator for 40 s with or without the limit on the backoff. Views start, but time out before the first commit:
  a host's delay counts for at most 1 s, and for 255 ms in a status, so only failed views lengthen the timeout enough. No fix was attempted, since those bounds keep a pause from delaying a failover.
  `replaces_a_crashed_leader_within_30_seconds_with_syncs_of_2500_ms` is expected to fail.

**Later.** `replaces_a_crashed_leader_within_30_seconds_with_syncs_of_2500_ms` is now an ordinary test, and passes.
