# Attacking the coded data path

The adversaries were ported with their names, and the scenarios were run while the path was being finished. Figures are
p99 ratios from the simulator with 13 members, 100 ms round trips and 2,000 messages/s, one seed each, for the group and
then the worst entry replica. The machine was too busy for valid timing on real processes, unless noted.

## Porting

A wrapper that drops, delays and adds frames must keep three credits consistent. Rewriting the peers' grants for the
wrapped replica would need every incoming control frame encoded again. Instead a dropped frame counts as spent and lost,
which the protocol allows, and the wrapper never states more than it was granted. It also claims exactly the symbols
that it sent, because a false claim is the only thing that gets a withholder of slices reported.

Withholding acted on nothing in the old path's loss-free runs. Now it always meets slices, and three scenarios make it
meet requests: a follower that loses its link for 60 ms at a time (150 ms sent it to history sync, with 3 repairs in
50 s against 62 in 18 s), an empty disk, and a service that publishes artifacts.

## What the scenarios found

| Scenario | Result | Cause | Change | After |
|---|---|---|---|---|
| `hostile_slices`, `late_votes`, `partial_adverts` | At most 1.01 / 1.02, no repair | | | |
| `false_accusers`, `complaint_abuse` | Entry 1.66 and 1.37 | One dispute moved the leader, whose entry lost its three-hop latency | Disputes deleted | 1.01 and 1.05 |
| `slow_leader`, censoring | 8.7 | The overdue path took 2.3 s, and a false dispute then returned leadership to a colluder | Shorter timeouts, no disputes | 1.11 / 2.67 |
| `nonvoting_neighbors` | 1.28 × the control | Pacing used a clamped round trip, took distant voters for slow hosts, and stretched the interval fourfold | Pacing uses the unclamped value | 1.00 × the control |
| `overload`, real processes | 3,821 saved/s of 10,000 | Clients that get `busy` use the entry replicas in turn, so the median lane's demand in one block was near zero | Median of mean demands | 9,716/s |
| The same | Still `busy` 20 s after the overload | A refusal extended the lane's limit, and the pause that it caused lowered the limit | Only delay extends it | Recovery in 1 s |
| `selective_leader`, `f` targets | 1.35, then 1.36 with hysteresis alone | The targets requested each body before any prepare vote was known, and so asked each other | They ask the members that committed the newest certified block | 1.03 / 1.05 |
| `slow_leader`, starving | 9% unsaved | One small body that decoded ended the early requests, and late proposals counted as queueing | A leaky level, and a longer normal wait | 1.54 / 1.65 |
| `withholding_artifacts`, real processes | Half of a cut-off origin's artifacts lost, with all members honest | A fetch from the unreachable origin blocked the slot for 10 s | Relays keep supplying it | p99 360 ms |

A wrong guess: that a leader must deny slices to more than `f` relays to choose who decodes, which would have made
their accusations a quorum. Three are enough, at 13 and at 40 members.

## What still misses

- A leader that denies `f` members both proposals and slices costs them a round trip per block, and stays. Requests
  cannot remove that. A standing request, under which two holders push each body as they decode it, should; it was not built.
- A leader whose bodies decode to nothing stalls the group for 2 s once (5.4), because only the progress timeout notices.
- A burst that fills the deduplication table gets the nominal load after it refused (`load_after_full_table`).
