# The new rules on real processes

The [search](attack-search.md) and the rules' own figures were simulated, or measured on a busy machine. These runs used a quiet virtual machine with 32 AMD EPYC cores.

## Reference conditions

`stockade-testbed run scenarios/wan40.toml`, on disk, with `96fea77` and `4864fdec` alternating. Each cell has the three runs in order. † is invalid: the emulator was 2.27 ms late.

| Figure | `96fea77` | `4864fdec` | Target |
|---|---|---|---|
| p99 in ms, all honest, 62 s | 295, 293, 301 | 270, 279†, 276 | 275 |
| Cores per replica | 0.180, 0.177, 0.185 | 0.154, 0.181†, 0.168 | 0.135 |
| Packets per second and replica, median | 6,776 | 4,962 | |
| MB/s per replica | 7.33 | 5.17 | |
| Peak RSS in MiB | 82, 84, 85 | 84, 85, 85 | 256 |
| p99 in ms with a silent third, 22 s | 274, 307, 305 | 268, 272, 270 | |
| Cores per replica with a silent third | 0.166, 0.194, 0.182 | 0.147, 0.157, 0.154 | |

The median p99 misses its target by 1 ms, and the CPU by a quarter. The ranges of the all-honest CPU overlap.

## Hostile leaders

`a72e7c96`, one run of 30 s per stage, six groups side by side:

```sh
stockade-testbed table --real --replicas 13 --loss-percent 0 --only NAME --max-duration-s 30 \
    --set storage=tmpfs --set sync_delay_ms=1 --set startup_s=5 --set load.timeout_s=12
```

Of 48 stages, 11 met their limits, 19 exceeded a ratio only while a leader was replaced, and 18 missed. No honest leader was replaced, and one message went unsaved.
† marks 19 stages that are invalid, because the CPU pressure in one of their runs was 25.1 to 27.0% against a limit of 25%.
A ratio is that of the worst entry replica: to the baseline for near clients on uniform links, and to the control on uneven ones. Late time is per replaced leader.

| Scenario and stages | Uniform links | Uneven links |
|---|---|---|
| `throttling_leader` | 0.78 s late† | 1.11 s late |
| `delayed_proposals` 0, 1 | 0.70 and 0.69 s late | **12.6 s late** in both |
| `false_distance` 0 | 1.01 s late† | **26 s late** |
| 1 | 0.98 s late† | **Stays, at 2.19** |
| 2 | 1.00† | **Stays, at 1.75** |
| `starving_leader` 0 | **Stays; 1.39,** from 0.38 s of late messages† | **1.92 s late** |
| 1, 2 | 1.11 and 0.97 s late† | **12.6 and 1.47 s late** |
| `leaders_in_turn` 0, 1, 3 | 0.64, 0.36 and 0.62 s late† | 0.48, 0.33 and 0.42 s late |
| 2, blocks 80 ms late | **Stays, at 1.29**† | 0.61 s late |
| `filler_with_leader` 0, 1 | **1.36 and 1.45 s late**† | **1.70 and 1.34 s late** |
| `growing_filler` 0, 1 | | 1.03 |
| `tolerated_leader` 0 | 1.13 | |
| 1 | **Stays, at 1.30** | |
| 2, 3 | **Stays; 2.25 and 1.42,** from 0.40 and 0.96 s of late messages | |
| `slow_leader` 0, 1 | 1.03 and 1.14† | |
| 2 to 4 | 0.38 to 0.65 s late† | |
| 5 | **Stays; 1.38,** from 0.38 s of late messages† | |
| `selective_leader` 0 to 3, 5 | 1.15 or less | |
| 4 | 1.15 s late | |

p99 excuses 0.3 s of a run this short, so the misses from less than a second of late messages should vanish in the scenarios' 135 s. That was not run.
The delay of 80 ms is within its target in the simulator's test with seven members, but not here.

With all members honest and on disk, no leader was replaced in `burst` (p99 326 ms), `low_loss` (582 ms), `overload` at 0.4 of its length, or `large_messages` (334 ms; invalid, with 10% steal time).

### Second measurement

`a003c6b6`, after [the deadline's revision](leader-deadline.md): one run of 65 s per stage, with the same settings. The stages of one geography and size share their baseline and control.
Ratios are of the group and of the worst entry replica, for near clients. † is invalid, with a CPU pressure of 25.4 to 25.5%. No honest leader was replaced, and no message went unsaved.

| Members and links | Scenario and stage | Ratios | Leaders replaced | Late per leader |
|---|---|---|---|---|
| 13, uniform | `throttling_leader` | 1.22, 1.44 | 1 | 0.79 s |
| | `starving_leader` 0† | 1.12, 1.13 | 0 | |
| | `starving_leader` 1† | 2.11, 2.50 | 1 | 1.19 s |
| | `tolerated_leader` 0† | 1.12, 1.13 | 0 | |
| | `tolerated_leader` 1 | 1.21, 1.25 | 1 | 0.98 s |
| | `tolerated_leader` 2† | 1.12, **2.12** | 0 | 0.94 s in all |
| | `filler_with_leader` 1 | 1.36, 1.38 | 1 | 1.08 s |
| | `leaders_in_turn` 2 | 1.43, 1.46 | 4 | **7.2 s** |
| 13, uneven; the ratio to the control | `delayed_proposals_uneven` 0 | 3.47 | 2 | **1.36 s** |
| | `starving_leader_uneven` 0 and 1 | 1.75 and 2.14 | 2 | 0.57 and 0.73 s |
| | `false_distance_uneven` 0 | 2.18 | 1 | **1.93 s** |
| | `false_distance_uneven` 1 and 2 | **1.42 and 1.58** | 0 | |
| 40, uniform, 1% loss | `starving_leader` 1 | 2.41, 3.16 | 1 | **1.83 s** |
| | `delayed_proposals` 0 | 1.27, 1.69 | 1 | 1.09 s |
| | `tolerated_leader` 1 | 1.20, 1.32 | 1 | 1.16 s |

`large_messages` with 13 honest members kept its leader.

### Third measurement

`f4f41eaf`, for the scenarios that had missed: a single run of 50 s per stage, with 13 members, no loss, the same settings, and five groups side by side.
† is invalid, with 5.7 to 6.6% steal time in its attack run. ‡ is invalid because the emulator was 2.04 ms late in its baseline, against a limit of 2 ms. No honest leader was replaced, and no message went unsaved.

| Scenario and stage | Ratios | Leaders replaced | Late per leader |
|---|---|---|---|
| `leaders_in_turn` 0† and 1 | 2.57, 2.65 and 1.94, 2.03 | 4 | 0.59 and 0.38 s |
| `leaders_in_turn` 2 and 3 | 1.55, 1.64 and 2.56, 2.67 | 4 | 0.74 and 0.60 s |
| `filler_with_leader` 0† and 1 | 1.81, 1.85 and 1.36, 1.38 | 1 | 1.25 and 1.06 s |
| `tolerated_leader` 0†‡ | 1.13, 1.14 | 0 | |
| `tolerated_leader` 1‡ | 1.17, 1.20 | 1 | 0.49 s |
| `tolerated_leader` 2‡ and 3‡ | **2.23, 2.80 and 1.31, 1.34** | 0 | 1.07 and 0.97 s in all |
| `delayed_proposals_uneven` 0† and 1, to the control | 3.77 and 5.67 | 2 | **1.41 and 1.54 s** |
| `false_distance_uneven` 0†, to the control | 2.69 | 1 | **1.74 s** |
| `false_distance_uneven` 1 and 2, to the control | **1.41 and 1.59** | 0 | |

`leaders_in_turn` 2 fell from 7.2 to 0.74 s per leader, as expected from the removal of the slack for normal delays. The two runs also differ in other commits and in the machine's load.

## Floods, filler and capacity

`1f2b6c02`, 40 members on disk, one valid run of 30 to 36 s each, shortened with `time_scale` or `duration_s`. The limit is 1.15, and every message was saved.

| Scenario | Group | Worst entry replica | Cores per replica, baseline and attack |
|---|---|---|---|
| `filler` | **1.17** | **1.19** | 0.152 and 0.200 |
| `growing_filler` | 1.02 | 1.05 | 0.159 and 0.172 |
| `advert_flood` | 1.09 | **1.27** | 0.149 and 0.168 |
| `withholding` 0 | 1.03 | 1.04 | 0.144 and 0.161 |
| `complaint_abuse` | 1.00 | 1.06 | 0.157 and 0.159 |

`large_group`, with 100 members on tmpfs for 25 s, had a p99 of 447 ms, and 506 ms under attack. Both runs are invalid, since the load generator was 13 to 14 ms late.

`stockade-testbed peak scenarios/saturation13.toml`, with runs of 11 s, sustained 300,000 messages/s at a p99 of 313 ms, and refused some of 332,000. The target is 400,000.
Each replica used 1.5 cores at every rate from the peak on. With 600,000 offered, the worst 5 s saved 89% of the peak.
