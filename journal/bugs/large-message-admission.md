# Replicas admitted large messages that they could not save

Found by model testers of stress and of the core. After a burst of large messages, half of the capacity was never sustained
again. A replica without a link to the leader admitted messages above 32 KiB, and saved none.

**Cause.** Each replica admitted 18 MiB of large messages whatever their delay, sealed them even after their expiry, and did not
check its link to the leader. The Rust client's hedge budget counted messages, so it doubled a load of 11 large ones per second.

**Fix.** The bulk lane has the main lane's delay limit, with 2 s more. Before a delay is measured it holds its share of 5 s of the
capacity. Expired messages are not sealed. A replica that has not heard the leader for 1 s answers large messages with `unavailable`.
Hedges of large messages get a third of the submitted bytes and 256 KiB/s; without that, one of two runs took 80 s to recover.

**Cost.** A burst of large messages at one replica gets `busy` earlier: from 12 MB with 13 members and 4 MB with 40, by default.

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
the first blocks did not yet show the other lanes, and bulk was then ordered at 0.3 MB/s. That remains a known issue. The members' statuses name their newest
batches, and would show the other lanes after one link's delay.
