# Judging the leader by outcome

## Problem

The monitor allowed a leader the delays that its distance, its relays and its stated budget explained. A leader and its colluders control all three.
In [the scenarios](hostile-leader-scenarios.md) a leader left 64% of the messages unsaved, or raised p99 61-fold, and stayed. Three rounds of further rules had not converged.
The monitor also read the orderer through a dozen accessors, so it had no unit test.

## Decision

Each member times its own batches until they are final, `f + 1` late members replace the leader, and clients avoid the others that are late.
[The threat model](../docs/threat-model.md#leaders) states the rules. The monitor gets two structs of plain values, and its tests script the outcomes.

The alternative was a lower code rate, with which any `f + 1` served members supply a body, and carriers for censored lanes. A prototype of it sent 1.8 times the leader's bytes
for the same sustained bound. It was not built.

## Gain

13 members at round trips of 100 ms, one run each. The simulated runs last 20 s at 2,000 messages/s, so they show the onset and not a minute's p99.
"Late" is the time in which messages exceed 1.2 times the reference, per replaced leader.

| Scenario | Before | Simulated, late | Real, late |
|---|---|---|---|
| `throttling_leader` | 64% unsaved; stays | 0.7 s | Replaced within a second, nothing unsaved |
| `false_distance` 0 | p99 6 times; stays | 1.0 s | 1.1 s |
| `false_distance` 2 | 1.78; stays | Replaced before the load | |
| `starving_leader` 2 | 61 times; stays | 0.9 s | 1.2 s |
| `delayed_proposals` | Replaced within about 1 s | 0.5 s | 0.7 s |
| `leaders_in_turn` 0 to 3 | 1.55 to 2.54 in 30 s | 0.3 to 0.8 s | |
| `filler_with_leader` 1 | 1.48 | 1.1 s | |

The real runs lasted 20 s on a machine that other work kept 92 to 100% busy, so they indicate only.

## What changed after the first build

| Change | Without it | With it |
|---|---|---|
| The second round trip leaves out members that withhold votes or slices and do not state starvation | Non-voting colluders on uneven links replaced 6 honest leaders in `delayed_proposals_uneven` | None |
| A margin of 15 ms instead of 25 | A leader that delayed blocks by 80 ms stayed at 1.31 | It is replaced after 0.8 s |
| The mean sync time is part of the deadline | Syncs of 500 ms replaced honest leaders | With 2.5 s, a crashed leader is replaced within 30 s instead of 160 s |
| The meter rolls back when the member loses its quorum | Each partition of 500 ms counted for the 200 ms before it showed; after twelve, a member refused for 5 minutes | No member is late |
| A refusal lasts 5 s beyond its cause, and a retry is admitted | Liveness failed for 7 of 1,600 seeds: a leader that cut off one member denied its clients all service | Seeds 0 to 3,000 pass |
| Clients hear of the lateness a round trip later, or 500 ms later beside `f + 1` late members | On uneven links they avoided all nearby members for 30 s after the leader had gone: p50 556 instead of 330 ms | Shown only in a unit test |
| Clients avoid a late member for 10 s, and four times as long after each repetition | On real processes, a member that lost its link to the leader for 2 s stayed `avoided`, and so outside its load balancer, for what would have been 5 minutes | 10 s. The member still states its lateness for 5 minutes, so that a leader cannot change its victims |
| Only late batches earn slack on the deadline | Reasoned: views that fail in a network fault would excuse seconds of lateness | |

Wrong guesses:

- **That a lane's excuse could follow its unproposed bytes.** The leader creates that backlog, and could hold a light lane a second behind. The excuse follows the bytes that the lane has sent.
- **That the guaranteed rate makes a test for saturation unnecessary.** The busiest lanes can exceed it in a group with spare capacity.
- **That a member which states lateness may be a victim, and so must count as a voter.** A victim that does not vote is also starved. With lateness as an excuse, every liar kept the deadline short.
- The leader decodes no bodies and gets no slices. It first took itself for starved, and then every relay for a withholder.

## Cost

- **Slower replacement in some attacks.** A leader whose bodies do not arrive is replaced within a second, where the earlier monitor took 0.55 s.
- **Honest leaders.** None was replaced on real processes in `burst`, `overload`, `low_loss`, or with 13 replicas on four cores. In `large_messages` with 13 members, one of two runs replaced a leader,
  on a machine that was 97% busy; a model tester saw it again in one of two runs. There, the three members that one thread of the link emulator serves sent nothing for about 150 ms as the first
  large message was ordered. Beside the withholders every honest vote is needed, so no block became final for a second, and all members were late at once. In the simulator, five pauses of
  150 ms at three needed followers replace the leader, which the earlier monitor kept through eleven. Why one real stall lasted a whole second is not established. The deadline no longer allows for the size of a block, since the leader chooses it.
- **Delays that no status measures** replace `f + 2` leaders, and then one every 2 minutes: nearby liars that claim starvation while the quorum needs a distant member.
  They look like the victims of a leader whose colluders seem distant.
- **A distant first leader is replaced,** unless `max_round_trip_ms` covers it.
- **A client that knows one entry and does not retry** gets `busy` from a member without a link to the leader. That member saved 22% of such a load before.
- **Size.** The monitor has about 1,450 lines without its tests, against 1,060, and more constants. Client routing and the measurement of the quorum are new, and the overdue path stayed.

## Second revision

[The deadline's evidence](leader-deadline.md) corrects the false suspicions above, and has what remains open.
