# Bursts of large messages on slow links replaced honest leaders

Known from runs with a capacity that overstates the links. A model developer traced three causes in the simulator, at 100 Mbit/s.

1. The leader's statuses queued behind its symbols for longer than the silence timeout. **Fix:** a symbol also ends a silence. A hostile leader gains nothing,
   since it can always send statuses.
2. A block does not wait for fragments that a later block orders, so it could be final before its body was decoded. That body was then dropped.
   Only the leader held the fragments, and six members requested 2 MiB each from it, which stalled the group for over a second.
   **Fix:** the unordered fragments of a final block's body are kept, within the same bound as other fragments.
3. **Open.** Load near the rate of the leader's uplink queues its proposals for a second, and load excuses at most 500 ms.

Of 35 runs of 10 s, with 4 and 7 members and 3.5 to 12.6 MB/s, 21 changed the view before, 7 with the first fix and 3 with both. Those 3 have four members and at least 6.3 MB/s.

**Failed attempts at the third cause.** Smaller blocks while the interval is stretched made it worse: 12 of 28 runs changed the view. Excusing 1 s left 1 of 28,
and would give a hostile leader the same second.

**A send window at the leader, not kept.** Traces showed it sending 6 MB within 200 ms, before any commit was late. While the hosts measured queues, a prototype
limited the new load that is not final to what had become final within the normal commit time and a queue target. Each cell has the runs with a view change and the mean of the ordered bytes, for four members and 10 s.

| Queue target, least rate of the window | 100 Mbit/s | 64 Mbit/s |
|---|---|---|
| No window, as now | 9 of 35; 58 MB | 3 of 14; 40 MB |
| 500 ms, 5.3 MB/s | 2 of 35; 53 MB | 9 of 14; 33 MB |
| 250 ms, 2.7 MB/s | 1 of 35; 47 MB | 1 of 14; 21 MB |
| 125 ms, 5.3 MB/s | 0 of 35; 39 MB | 6 of 14; 20 MB |
| 0 ms, 5.3 MB/s | 0 of 35; 34 MB | 0 of 14; 21 MB |
| 300 ms, 2.7 MB/s, and each block paced at twice the window's rate | 0 of 35; 35 MB | 2 of 14; 20 MB |

The last three pass the test's runs, and cost a third to a half of the all-honest throughput, which is more than the view changes cost. The third and the fifth row also changed the view
with seven members, which the present code does not. Less load removes the leader's excuse too, since voters derive that from a link of 5.3 MB/s.

**Cost.** A crash of the leader is noticed from its last symbol instead of its last status.

**Tests.** `keeps_an_honest_leader_whose_statuses_queue_behind_its_symbols` and `keeps_fragments_that_are_decoded_after_their_block_is_final`.
`keeps_an_honest_leader_on_links_that_are_slower_than_the_capacity` is expected to fail.

**Later.** `keeps_an_honest_leader_on_links_that_are_slower_than_the_capacity` is now an ordinary test, and passes.
