# Replicas admitted large messages that they could not save

Found by model testers of stress and of the core. After a burst of large messages, half of the capacity was never sustained
again. A replica without a link to the leader admitted messages above 32 KiB, and saved none.

**Cause.** Each replica admitted 18 MiB of large messages whatever their delay, sealed them even after their expiry, and did not
check its link to the leader. The Rust client's hedge budget counted messages, so it doubled a load of 11 large ones per second.

**Fix.** The bulk lane has the main lane's delay limit, with 2 s more. Before a delay is measured it holds its share of 5 s of the
capacity. Expired messages are not sealed. A replica that has not heard the leader for 1 s answers large messages with `unavailable`.
Hedges of large messages get a third of the submitted bytes and 256 KiB/s; without that, one of two runs took 80 s to recover.

**Cost.** A burst of large messages at one replica gets `busy` earlier: from 5.6 MB with up to 28 members and 4 MB with 40, by default.

**A message that is admitted before the cut is noticed** waited for the link or the next leader. Its owner now sends each other member one fragment per 800 ms, which that
member forwards and the leader verifies. Each pass uses other relays, so `f + 1` passes suffice. A relay forwards about 100 kB/s for all owners together, which is the cost that
hostile owners can impose on it. With 13 members, of which four drop every fragment, 2 MiB take 20 s in simulation. Four real processes save 40 kB in 1 s and 400 kB in 3.5 s. The tests are
`saves_a_large_message_that_is_admitted_just_after_the_link_to_the_leader_fails` and the three before it.

**Tests.** `burst_of_large_messages_leaves_a_queue_of_a_few_seconds`, `refuses_large_messages_without_a_link_to_the_leader` and
`sustained_hedges_of_large_messages_are_about_half_of_their_load`.

## The share of the capacity was too large

Found by a model tester's record check. With 12 MB/s of large messages and 8 MB/s of small ones at 6 of 13 members, 140 of 169 admitted large messages
ended as `outcome_unknown` after 10 s. They were saved later.

**Cause.** The allocation orders bulk lanes at half of the limit, 2.25 MB/s by default, but admission still assumed the capacity of 32 MB/s.

**Options.** An equal share of the bulk rate always holds, but refuses a burst at one replica of an idle group from 280 kB with 40 members. The chosen share
counts only the bulk lanes that the final blocks have advanced in the last seconds, so such a burst is admitted as before.

**Result.** In simulation, 11 of 100 admitted messages were late before, and none after
(`overload_of_both_lanes_admits_only_the_large_messages_that_are_saved_within_10_seconds`). On real processes that were short of CPU, 116 still timed out:
the first blocks did not yet show the other lanes, and bulk was then ordered at 0.3 MB/s.

## The final blocks showed the other lanes too late

**Cause.** A bulk lane counted only after final blocks had advanced it. Under overload that took seconds, in which each of six lanes
admitted up to the 11 MB that were meant for all.

**Fix.** A lane counts while its owner's status names a bulk batch that is not final, which takes one link delay. One further lane is counted for those that are not
known yet. Without it, seven simultaneous bursts of 10 MB were still admitted in full. False statuses lower a lane at most to its equal share.

**Cost.** A burst at one member of an idle group gets `busy` from 5.6 MB instead of 11 MB. With 40 members it remains 4 MB. There, twelve 2 MiB messages at one per
second, up to three in a row at one member, got no `busy` in one simulation.

**Result.** Real processes, one run per row and version, on a shared 32-core machine. The cells are large messages that timed out, of those admitted.

| Load | Load average | Before | After |
|---|---|---|---|
| 12 MB/s of large and 8 MB/s of small messages at 6 of 13 members | 24 to 36 | 74 of 134 | 1 of 92 |
| The same | 94 | 149 of 172 | 46 of 52 |
| The same | 94 | 166 of 173 | 47 of 53 |
| The same at 3 of 7 members | 33 | 0 of 187 | 0 of 188 |
| Four members at four times a capacity of 2 MB/s | 67 | 1 of 58 | 0 of 59 |
| The same | 102 | 2 of 59 | 0 of 56 |
| The same | 296 | 2 of 31 | 3 of 41 |

**Why bulk was ordered at 0.3 MB/s.** The bulk rate is no guarantee like a main lane's. It is part of what the leader orders beyond the guarantees, and so falls
while commits are late. A trace of the leader's budgets at a load average of 69 showed two factors: the window of unfinalized bytes left 40% of each block's
budget, and blocks came every 46 to 71 ms instead of 40. That gave 0.6 MB/s before the pace showed any shortage of CPU. A shortage divides the rate by four more.
At a load average of about 30, 13 members ordered 1.1 MB/s and 7 members 2.2 MB/s. No run had an idle machine.

The fall had no floor, [until later](large-messages-starve-beside-small-ones.md). The main lanes' guarantees are exempt from the window, so they can keep the commits late. In simulation, one message of 200 kB
then waited 19 s while 1,355 small ones were saved (`saves_a_large_message_beside_small_ones_that_saturate_the_host`). A small guarantee for the bulk lanes would
bound that wait. It was not tried, since it changes the leader's budget for every block.

**What remained** until [deferred sealing](../deferred-sealing.md). Admission cannot foresee that fall, so a queue of 5 s times out if the rate halves. Scaling the limit by the stretched interval or by the pace
changed little (48 instead of 53 messages admitted in the first second), since both follow the burst. Bursts within one link delay at up to half of the members
are not known to each other. A lane always admits one message, so a dozen lanes with 2 MiB each exceed 10 s of the bulk rate too.

**Tests.** `simultaneous_bursts_at_all_members_are_saved_or_refused_within_10_seconds` and the three after it.
