# Scenarios for hostile leaders and filler

The leader monitor and the budget rest on round trips, claims and delays that attackers control. Only scripts inside the simulator's tests showed that, and they
cannot run on real processes. A replacement needs scenarios that fail first, and that depend on none of the rules which it deletes.
[The testbed's README](../crates/stockade-testbed/README.md) lists them.

## Decisions

- **The throttling leader queues batches in front of its replica,** and acknowledges them itself. A limit inside the proposer would put hostile code into the server, and
  dropped batches would measure retransmission. Only `claim_spent_budget` names `is_limiting`, and validity does not depend on it.
- **The network applies a false distance,** in the attack run only. The transport measures round trips below the frames that a strategy sees. A distant region
  would have changed the baseline too.
- **Validity does not require that an attack succeeds.** `leaders_in_turn` is valid once its first leader attacks, so a better succession does not invalidate it.
  `attacked_view_count` shows how many leaders did.
- **An attack lasts 130 s per hostile leader,** so that p99 excuses the 1.3 s that a replacement may take. At 30 s even the control had a ratio of 1.23.
  `leaders_in_turn_uneven` has 130 s for all four.
- The first validity check of the throttling leader counted batches that arrived in one wake-up, and so accepted a limit of 50 MB/s. A batch must now wait a block interval.

## Results

13 members, 4,000 messages/s, one seed and one run each. Simulated runs have the scenario's length, unless one is stated.
Real runs lasted 20 to 45 s, which overstates the cost of an onset. They used tmpfs and a client timeout of 10 s, and their reference is mostly the seconds before the attack.
† marks a run that the testbed calls invalid, for CPU pressure or generator lag; it shows only the direction.

On uniform links, the figure is the group's p99 ratio. The limit is 1.20, or 1.15 for `growing_filler`.

| Scenario and stage | Simulated | Real | Leader |
|---|---|---|---|
| `throttling_leader` | **64% unsaved** (30 s) | **p99 1,212 ms** against about 262; 16% unsaved† | Stays |
| `false_distance` 0, starving | **2% unsaved**, p50 2.1 s | **6.05** | Stays |
| 1, proposals 100 ms late | 1.01 | | Replaced |
| 2, a distant leader | **1.78** | **p99 463 ms** | Stays |
| `starving_leader` 0, with votes | 1.12; 1.29 in 30 s | 1.38 in 20 s | Stays |
| 1, without votes | **1.33** | **2.68** | Stays |
| 2, no commit votes, large messages | **61** | **6.29** | Stays |
| `delayed_proposals` 0 and 1 | 1.01; stage 0 has 1.66 in 30 s | 2.45† in 20 s | Replaced within about 1 s |
| `leaders_in_turn` 0, 1 and 2 | 2.54, 2.04 and 1.55 (30 s) | Stage 2: 1.52 in 35 s | The colluders lead in turn |
| `growing_filler` 0 and 1 | 1.06 | Stage 0: 1.05; 2.78† | Honest |
| `filler_with_leader` 0, throttling | **5% unsaved** (20 s) | **16% unsaved**† | Stays |
| 1, proposals 100 ms late | 1.48 (20 s) | | Replaced after 3 s |

On uneven geography, the simulated figure is the worst ratio to the control, of the group or an entry replica. The limit is 1.20, or 1.10 for `growing_filler`.
The real figure is the group's p99. It is 344 ms without an attack, and the simulated control has 579 ms.

| Scenario and stage | Simulated | Real |
|---|---|---|
| `throttling_leader_uneven` | **64% unsaved** (30 s) | **6% unsaved**† |
| `false_distance_uneven` 0, 1 and 2 | **4.9**, 1.10 and **1.56** | Stage 0: **3,850 ms**† |
| `starving_leader_uneven` 0, 1 and 2 | 1.04, **1.72** and **2.12** | 598, **758** and **8,061**† ms |
| `delayed_proposals_uneven` 0 and 1 | **3.73** and **19.9** | Stage 0: 1,294 ms in 25 s, 1.29 of that run's control |
| `leaders_in_turn_uneven` 0 to 3 | **1.44**, 1.13, **1.39** and **1.56** | Stage 3: **9% unsaved**†, all under the first leader |
| `growing_filler_uneven` 0 and 1 | 1.02 | Stage 0: 586 ms |
| `filler_with_leader_uneven` 0 and 1 | **4% unsaved** and 0.78 (20 s) | Stage 0: **15% unsaved** |

## Attacks that did not hurt

- **Filler that grows slowly,** on 1 Gbit/s links with idle cores. It hurt beside CPU pressure, and with `--set network.bandwidth_mbit_per_s=100`, where the simulated p50 was 1.7 s
  and about 1% went unsaved. Those links are slower than the default capacity needs.
- **Proposals that are half a second late, on uniform links.** The leader is replaced at once. On uneven geography it takes 2 s, and a colluder follows, which lasts for 10 s
  with a delay of 1 s. No simulated leader stayed: not with delays of 250 to 1,500 ms, with 28 members, on eight regions, or at 300 ms. 28 real members were not tried.
- **Starving with the colluders' votes** misses the limit only in short runs, through its onset.
- **Distant colluders beside a delay of 100 ms,** and **silent leaders in turn** on uneven geography.

## Open points

- `leaders_in_turn.toml` has not run at its full 525 s, so whether it fails there is unknown. Its simulation was stopped at 48 GB of memory.
- A ratio to the control also depends on where the control's leader ends up, so part of a miss at one entry replica may be geography.
- Real clients fail over, and simulated ones do not. Under the throttling leader most real messages were redirected, probably to the colluders, whose lanes it does not limit.
- `throttling_leader` and the links of `false_distance` start with the load, so `--runs attack` has no honest reference for them and can pass. Run the baseline too.
