# Searching for worse attacks

Three rounds of leader rules had each passed the scenarios that they were written against. The rules that judge the leader by outcome needed a check by
a model that wrote none of them, against attacks that nobody had chosen. A model tester built `stockade-testbed search` and `table` for that.
[The testbed's README](../crates/stockade-testbed/README.md#targets) defines the figures.

## Decisions

- **A candidate is a scenario file.** The testbed's strategies already ran in the simulator and on real processes, so the search composes them, and two new ones:
  `selective_delay` and `false_lateness`. The simulator's own adversaries were the alternative, but their findings could not run on processes.
- **One report for both.** A simulation now produces a real run's measurements. Before, it had its own ratios, without the control's allowance.
- **Each objective and geography keeps its own best candidate,** and one simulation scores all objectives. The ratio counts only in the second half of a run, and only if the leader stays.
  Otherwise a single spike would win, which a run of 60 s excuses.
- **Seven members, 24 s and a quarter of the messages** at the same bytes. A candidate takes about 10 s of one core. The profile is flat: coding and signatures take 7% and about 20%.
- **Simulated clients hedge and fail over.** Whether `f + 1` members become late depends on whether their clients have left. The library itself reads the real clock and draws unseeded numbers,
  so this is a model, which turns only to honest entry replicas. The older tests keep pinned clients, which conceal no delay.
- **Simulated disks discard old blocks.** Every host kept its own copy of every batch. `leaders_in_turn` at its 525 s had been stopped at 48 GB; its baseline and attack now take 1.6 GB together.
- **`--hostile-cores` is off in reported figures,** because an attacker's CPU use is part of the attack on a shared host.

## Wrong measurements

| Mistake | Effect | Correction |
|---|---|---|
| The control's hostile leader fell silent at the onset | The control's own leader changes gave it a ratio of 2.05, which raised the limit. The attack was late for only 0.11 s per leader | It is silent from the start |
| Failover was free on uneven geography | The control's p99 was 575 ms, or 345 ms while the client backed off from the distant entry replica | Those clients are located |
| The client model failed over to any entry replica | It sent near clients to the distant region | It prefers those near the median latency, as the library does |

## Results

All are simulated, with one seed each. A score above 1 misses its target, and each cell is the worst of the geographies with round trips of 100 ms.

| Rules | Candidates | Sustained ratio | Late time | Unsaved |
|---|---|---|---|---|
| The earlier monitor and budget | 96 | Unbounded | 15.6 | 59% |
| The new monitor, the earlier budget | 240 | 1.18 | 1.9 | 2.1% |
| The new monitor and the allocation | 224 | 1.48 | 4.6 | 1.2% |
| The same, a few commits later | 160 | 2.45, with loss | 5.0 | None |
| [The revised deadline](leader-deadline.md), `a003c6b6` | 160 | 1.24 | 1.4 | None |
| The same at `e0883dea`, another seed | 96 | 0.91 | 1.2 | None |

The ratio of 1.24 comes from 0.37 s of late messages, which a run of a minute excuses. The worst leaders of that search withhold proposals or slices, and are replaced after 1.6 to 1.8 s.
On uneven links it found two attacks of known kinds, where the other seed scored 1.6 and 4. A leader that seems distant from `f` members and drops their frames stays at 2.2 times the limit for clients located there.
Liars that vote, but skip half of the members with prepares and delay their slices, replace eight honest leaders in 20 s; with the earlier deadline they replace six.

The earlier findings ran again at `05936577`:

| Finding | When found | At `05936577` |
|---|---|---|
| Colluders withhold their votes under an honest leader, on uneven links | Up to seven honest leaders replaced | None replaced |
| Blocks are 80 ms late | The leader stays for 10 s or more at 1.31 | Within the target |
| The leader holds all batches for 750 ms | 2% refused | None refused |
| The leader drops one proposal in every 240 ms | 1.24, and it stays | **1.23, and it stays** |
| The leader is 139 ms more distant from `f` members | 1.27 for 17 s | **1.27 for 5 s,** until their clients leave |
| Proposals reach `f + 1` members 326 ms late, beside filler | 1.31, and the leader stays | Replaced after 7 s; **2.2 s late** |
| Two leaders in turn hold batches beside filler | 4% refused in a run of 9 s | **Still refused** |
| Six strategies with 1% loss keep p99 at 600 to 700 ms under an honest leader | 2.45 | Not reproduced in four seeds, after commit votes got their third copy back. The cause was not isolated |

On uneven geography the table still misses, with 13 members, 2,000 messages/s and runs of 26 s:

- Under `false_distance_uneven` 1 and 2 the leader stays, at 2.2 and 1.75 times the control for some entry replica.
- Under `delayed_proposals_uneven` and `starving_leader_uneven` 1, the group's p99 returns to about 580 ms within 3 s, but one entry replica stays above its own limit.
  The 30 s for which clients avoid a formerly late member explain a part of that, and [the successor's position](leader-deadline.md) the rest.

With 40 members and 1% loss, `throttling_leader` and `delayed_proposals` were late for 1.29 and 0.95 s. The rest of the table has not run at that size.
With 13 members on uniform links, `filler` and `growing_filler` cost 1.03 or less, and every message was saved.

Four findings ran once on 13 real processes, on a machine whose CPU pressure made three of those runs invalid. The withheld votes replaced six honest leaders there too, before their fix.
The dropped proposals cost 1.41 with a period of 250 ms, and nothing with one of 240 ms, which is a multiple of the block interval. The distant leader cost 1.05 against a noisy baseline.

## Limits of the search

- A few hundred candidates cover little of the space, and the mutants of one early finding soon fill most generations. Use several seeds.
- A hostile leader is a correct replica behind strategies, so it never orders more than the allocation allows. No strategy reacts to the members' `is_late`.
- The load has no large messages and no bursts, and no host pauses.
