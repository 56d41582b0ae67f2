# Bursts, large messages and a heal miss their latency limits

Known from the timed scenarios. A model developer looked for a wrong rule with `stockade-testbed simulate`, which runs the same rules and attacks without processing time.

| Scenario | Simulated, group and worst entry replica | Documented on real processes |
|---|---|---|
| `hostile_lanes` stage 1, 13 members, 30 s | 1.05, 1.06 | 1.22, 1.23 |
| The same, 40 members, 16 s | 1.06, 1.11 | 2.15, 3.35 |
| `withholding` stage 2, 13 members, 30 s | 1.06, 1.08 | 1.25, 1.26 |
| `equivocation`, 13 members | 1.09, 1.13 | 1.13, 1.30 |
| `burst`: p99, limit 380 ms | 292 ms | 1,286 ms |
| `large_messages`, 12 s: slowest, limit 900 ms | 687 ms | 1,958 ms |

All are within their limits, with no repair request. The excess thus comes from what the simulator omits: processing time, the transport and clients' failover.
In new real runs, the hostile lanes raised the cores per replica from 0.11 to 0.16, and `withholding` from 0.11 to 0.14 at a ratio of 1.27. Both send valid messages that are
charged to their lanes. No uncharged work was found, but no profile was taken, and no rule was changed.

**Test.** `simultaneous_hostile_bursts_stay_within_the_bound` is expected to fail: on links of 100 Mbit/s the bytes alone cost 1.29. So are these:

| Test | What it models |
|---|---|
| `withholding_beside_large_messages_stays_within_the_bound` | Stage 2 with 7 members on links of 100 Mbit/s: 1.25, 1.28 |
| `equivocation_stays_within_the_bound` | The scenario with 13 members and 300 messages/s, in 40% of its time: 1.22, 1.39. At its full length that load gives 1.09, 1.31, so the view change and the epoch changes miss the bound without any processing time. [leader-changes.md](../leader-changes.md) has the attempts to shorten them |
| `flooders_on_uneven_geography_stay_within_the_bound_of_silent_members` | `flooders_in_turn`, shortened in the same way: 1.30 times its control. The peak is at the epoch change that removes the flooders |
| `tenfold_burst_stays_within_its_limit_on_a_host_that_it_saturates`, `large_message_stays_within_its_limit_on_a_host_that_it_saturates` | Four members on one machine that handles 12 MB/s of frames. Both pass at 100 MB/s. That rate is chosen to saturate, and is not calibrated against real CPU use |

One valid run of `burst` on 32 shared cores had a p99 of 391 ms, so most of its documented excess was a lack of cores.

## After a heal

With 27 replicas on four cores, of which seven were cut off for 25 s, p99 rose from 630 to 1,040 ms for 10 s after the heal. In the simulator a heal stays within the bound, unless a returning
member shares its machine with a voter that the quorum needs. `catch_up_on_the_core_of_a_voter_stays_within_the_bound` is expected to fail.

**Attempt.** With a `sync_bytes_per_s` of 1 MB/s the ratio was still 1.21, and none of the seven had caught up when the run ended. The default stays.

**Later.** `simultaneous_hostile_bursts_stay_within_the_bound` is now an ordinary test, and passes.
