# Every run behind the table of targets

[Performance](../docs/performance.md) has the commands. The runs took place on four fresh virtual machines with 32 AMD EPYC cores, unless stated. Cells list the runs in order.
† is invalid. Ratios are of the group and of the worst entry replica, for clients located at their entry replica unless stated. Every message was saved unless stated.

## `e6738e14`

| 40 members, all honest, 62 s | p99, ms | Cores per replica | Peak RSS, MiB | Packets/s | MB/s |
|---|---|---|---|---|---|
| `wan40` | 268, 268, 268 | 0.145, 0.152, 0.148 | 81, 81, 83 | 5,019, 5,018, 5,025 | 5.22, 5.22, 5.22 |
| `wan40` at `96fea77`, alternating with those | 291, 295, 291 | 0.171, 0.180, 0.168 | 83, 85, 83 | 6,775, 6,786, 6,785 | 7.34, 7.34, 7.35 |
| `wan40_loss` | 268, 268, 268 | 0.150, 0.151, 0.147 | 82, 83, 82 | 7,033, 7,022, 7,039 | 5.99, 6.00, 5.99 |

| Attack | Members | Baseline p99, ms | Group | Worst entry replica | Peak RSS, MiB |
|---|---|---|---|---|---|
| `advert_flood` | 40 | 268 | 1.09, 1.07, 1.06 | 1.18, 1.13, 1.09 | 104, 104, 102 |
| `withholding` 0 | 40 | 268 | 1.02, 1.01, 1.04 | 1.03, 1.02, 1.05 | 86, 87, 89 |
| `filler` | 40 | 270 | 1.17, 1.63†, 1.47† | 1.23, 1.81†, 1.53† | 164, 172, 166 |
| `advert_flood` | 13 | 266† | 1.17†, 1.02, 1.02 | 1.18†, 1.03, 1.02 | 98, 97, 96 |
| `withholding` 0 | 13 | 266† | 1.00, 1.00, 1.00 | 1.01, 1.01, 1.00 | 80, 79, 79 |
| `complaint_abuse`, without its faults | 13 | 266† | 0.99, 0.99, 0.99 | 0.99, 0.99, 0.99 | 80, 78, 78 |
| `filler` | 13 | 266† | 1.06†, 1.07†, 1.08† | 1.08†, 1.08†, 1.11† | 123, 126, 126 |
| `growing_filler` 1 | 13 | 266† | 1.02, 1.00, 0.98 | 1.02, 1.01, 0.99 | 105, 105, 107 |

The invalid runs were consecutive: for about six minutes the machine had 5 to 9% steal time, and the emulator was 2.1 to 5.3 ms late. That includes both baselines of 13 members.
A valid baseline of that size has a p99 of 258 to 260 ms, so those ratios are about 3% too low.

| Other runs | Result |
|---|---|
| `leader_crash` | Passed. Gaps of 390, 380 and 420 ms; recovery in 2, 1 and 1 s |
| `partitions` | **Failed.** The group recovered in 9 and 10 s, but entry replica 37 was at 1.28 after the split in half |
| A follower's replay of 154 MB | 242, 262 and 243 MB/s |
| Python results per second | In order 115,962, 127,966 and 97,004; in one call 219,592, 247,575 and 216,530; at random indexes 1,155, 1,124 and 1,094 |
| `wan40` with 25 members and syncs 2 ms slower | p99 266, 264 and 264 ms |
| `results40` | Receipts' p99 270 ms; results 108 ms later; 0.197 core |
| `large_messages` for 62 s, baseline | p99 299 ms; the slowest message took 1,409 ms |
| `saturation13` at 400,000/s | 395,453, 351,249 and 380,411 saved/s; 40,576, 554,537 and 264,622 refused; 388, 406 and 991 MiB |
| At 800,000/s | 357,874, 388,785 and 400,217 saved/s; 347,476, 371,012 and 394,281 in the worst 5 s; 500, 1,147 and 915 MiB |
| A greedy client, beside other groups | 0 of 4,067 refused; p99 1,018 ms |
| `overload`, beside other groups | Passed. 9,922 saved/s; recovery in 8 s; 102 MiB |
| `equivocation` | **Failed,** at 1.23 and 1.43, with 1.33 s of late messages |
| `faults`, in five slices that end together | Passed. Recovery took 28 s after the flapping partition, 12 s after the long partition of `f` members, and otherwise at most 6 s |
| `faults`†, whole, on a shared machine with 35% CPU pressure | **Failed** one check: entry replica 2 was at 1.23 after the rolling restart |
| `mixed_attack`†, 13 members, on that machine with 51% CPU pressure | Ratios 1.10 and 1.19, against the time before the attack. **Failed** the check of flat memory: replica 3 had 147 MiB in the last quarter, against a limit of 138. The group's peak per two minutes was 102, 147, 147, 137, 136, 146, 159, 144, 143, 147, 159, 160, 147, 148 and 144 MiB. The cause is not traced |
| `complaint_abuse` with 40 members, and `large_group` | Not run, for lack of time |

Hostile leaders had 13 members and 62 s. The baselines' p99 was 260 ms on uniform links, and 350 ms on uneven ones, where the control had 565 ms. All runs were valid.

| Scenario and stage | Worst entry replica, near clients | Located clients | Leaders replaced | Late in all, s |
|---|---|---|---|---|
| `throttling_leader` | 1.54, 1.50, 1.54 | 1.59, 1.50, 1.57 | 1 | 0.78, 0.75, 0.73 |
| `starving_leader` 1 | 2.00, 1.93, 1.97 | 2.01, 1.97, 1.99 | 1 | 1.12, 1.16, 1.14 |
| `delayed_proposals` 0 | 1.44, 1.57, 1.57 | 1.44, 1.57, 1.57 | 1 | 0.65, 0.67, 0.68 |
| `filler_with_leader` 0 | 1.77, 1.62, 1.69 | 1.79, 1.63, 1.70 | 1 | 1.25, 1.07, 1.24 |
| `leaders_in_turn` 2 | 1.53, 1.51, 1.52 | 1.68, 1.52, 1.72 | 4 | 4.64, 3.86, 4.02 |
| `tolerated_leader` 0 | 1.13, 1.14, 1.14 | 1.13, 1.14, 1.14 | 0 | 0.19, 0.27, 0.27 |
| `tolerated_leader` 2 | 2.30, 2.33, 2.22 | 2.65, 2.71, 2.33 | 0 | 0.96, 0.91, 0.89 |
| `tolerated_leader` 3 | 1.35, 1.35, 1.35 | 1.41, 1.41, 1.40 | 0 | 0.91, 0.85, 0.90 |
| `delayed_proposals_uneven` 0, to the control | | 3.54, 3.44, 3.54 | 2 | 2.87, 2.73, 2.55 |
| `false_distance_uneven` 2, to the control | | 1.59, 1.61, 1.58 | 0 | 58, 58, 58 |

## `814eacb1`

| Run | Result |
|---|---|
| `large_group`, baseline† and attack† | p99 508 and 545 ms; ratios 1.08 and 1.26. The CPU pressure was 32 to 36%, and the load generator 14 to 15 ms late |
| `large_messages` for 62 s, baseline and attack | p99 518 and 299 ms; the slowest message took 2,163 and 2,277 ms. The baseline's p99 is not explained |
| `saturation13` at 400,000/s | 392,091 saved/s; 93,561 refused; 405 MiB |
| At 800,000/s | 402,177 saved/s, and 392,558 in the worst 5 s; 464 MiB |
| `tolerated_leader` 0 to 3, 62 s, worst entry replica | Near clients 1.14, 1.19, 2.34 and 1.36; located ones 1.14, 1.47, 2.66 and 1.40. Only stage 1 was replaced |
| A greedy client, 60 s, three groups at once | 0 refused of 4,305, 4,100 and 4,220; p99 884, 889 and 887 ms |
| Writers' p99 without and with 2,000 subscribers, 20 s each | 46.9 and 46.8; 46.4 and 47.4; 47.5 and 46.3 ms. No subscriber failed |
| A follower's replay | 268, 221 and 259 MB/s |
| The rolling restart and the flapping partition of `faults`, each alone | Passed; recovery in 2 and 0 s |

## `17af7aa5`

| Scenario | Result |
|---|---|
| `wan40`† | p99 313 ms, with 6.9% steal time. It was the machine's first run; later machines first wrote 80 to 90 GiB of their memory |
| `overload` | Passed. 9,849 saved/s; 104 MiB |
| `complaint_abuse` | Passed, at 1.01 and 1.03 |
| `equivocation` | **Failed,** at 1.28 and 1.44, with 1.5 s of late messages |
| `partitions`, twice | **Failed** twice. After the third was reconnected, the group was at 1.27 and 1.35, and did not recover in 22 s. After the split in half it recovered in 14 and 5 s |
| `faults`, in five slices side by side | **Failed** three recovery checks: 6.4 after the rolling restart, 5.9 after the flapping partition, and 1.22 at one entry replica after the outbound partition |

The slices keep the faults' spacing and limits. The two large ratios come from the seconds in which two other slices ended and deleted their data from the shared disk, which is the likely cause: they did not recur with each fault alone, with slices that end together, or in the whole scenario.
