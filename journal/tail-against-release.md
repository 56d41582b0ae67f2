# Is the tail on small hosts worse than the release's?

## Problem

[On 50 one-core hosts](earlier-host-runs.md#50-hosts-against-the-release), the median p99 under the three failures and with `f` silent members was above that of `96fea77`.
Three runs against six do not show that: a one-sided rank test gives p = 0.19 and 0.13, and the hosts' steal time changed between the runs. So both builds were given the same slow hosts.

**No cause of a higher p99 was found.** Two rules replace an honest leader when a needed follower pauses, and remain open.

## The same pauses, simulated

13 members in four regions, 2,000 messages/s, blocks of 80 ms, the three failures, and seeded pauses of exponential length. A figure is the mean over 33 s of each second's p99 in ms, for three seeds.
The release's simulator has only pinned clients. With `f` silent members the comparison is alike, without the 995.

| Pauses: share of the time, mean length | `96fea77` | Now, pinned clients | Now, routing clients |
|---|---|---|---|
| None | 354, 361, 360 | | 345, 359, 352 |
| Two followers: 40% and 15%, 30 ms | 408, 421, 395 | 386, 409, 378 | 414, 458, 474 |
| Two followers: 30%, 120 ms; 10%, 80 ms | 494, 516, 570 | 489, 516, 995 | 533, 575, 621 |
| The leader: 20%, 40 ms; a follower: 30%, 60 ms | 467, 501, 462 | 452, 479, 442 | 478, 530, 487 |
| One follower: 15%, 700 ms | 555, 390, 448 | 644, 380, 438 | 610, 393, 469 |
| The third row with 40 members and blocks of 120 ms | 509, 553, 557 | 501, 523, 531 | |

In the run with 995, two honest members became late. A late member can refuse first offers, which a pinned client retries only after a second; the refusals were not counted.

**Wrong guess: the clients' avoidance of late members.** The last column first looked like a regression of up to 80 ms. Without that avoidance, the figures of the second and third rows are identical.
The rest of the routing costs that time: a client leaves a pausing entry replica and pays the round trip to another, although every block waits for the pausing one. The release's library has the same hedges and backoff.

## The same slow hosts, on real processes

Both builds ran at the same time, with their own testbed and library, on a machine that other work overloaded. Only the figures of one pair compare. They are p99 in ms, release / now.

| Slow host | The three failures | Filler | `f` silent |
|---|---|---|---|
| 13 members; SIGSTOP of two followers: 30%, 100 ms; 10%, 60 ms | 926 / 1,065; 954 / 827; 733 / 754 | | 721 / 737; 729 / 696; 618 / 635 |
| 22 members; one follower shares a core with 7 busy loops | 1,212 / 1,114; 510 / 463; 762 / 500 | 1,491 / 1,163; 414 / 520; 823 / 745 | 557 / 522; 459 / 455; 741 / 717 |
| The same with 20 busy loops: thousands of unsaved messages | 81 / 30; 45 / 32; 42 / 29 | 2 / 49; 62 / 25; 83 / 7 | 78 / 23; 80 / 78; 64 / 22 |

| Suspect | Result |
|---|---|
| The pace | With 7 busy loops, the CPU of the replicas shows that the current build slows down for the one needed host. The release did not in two of three runs. p99 was no higher for it |
| Shedding | It applies to filler, where p99 was lower in two of three pairs |
| A needed member that falls into catch-up | Never with 7 busy loops. With 20, the logs have 128 such warnings for the release and 125 now |
| Repairs | At most 118 requests in any simulated run of either build |
| Adversaries that use more of a shared core | At the same pace they use 0.10 to 0.12 core in both builds |

Three further alternating runs on 50 hosts agree. Under the three failures, p99 was 2,671, 836 and 905 ms against 1,597, 1,262 and 885; with `f` silent members, 518, 721 and 963 against 717, 1,004 and 1,352.

## Pauses that replace an honest leader

With pauses of 700 ms on average, the simulated group with routing clients replaced its leader in two of six seeds, and the release in none. The worst second's p99 was then 25 and 107 ms higher.
The run with 2,671 ms on 50 hosts also replaced a leader, a second after the onset, with the cause `late_members`. Its logs do not show whether the second rule applied.

1. **The progress timeout runs during the pause,** because the withholders' statuses keep a quorum active. Stopping it while a needed voter is silent would leave no limit at all
   for a leader that [displaces its relays' heartbeats](leader-deadline.md#what-failed).
2. **A starved member leaves no withholder out of its deadline,** so the deadline ignores the pausing host. Beside `f` withholders of slices, a long pause makes members request bodies, and two such episodes starve them for up to 30 s.
   In one traced seed, seven of nine honest members ended up starved. Without that condition, the mean p99 changed by at most 8 ms in 12 runs, and no simulator test of leaders or starved members failed.
   It stays: a hostile leader can starve a member, which would then take honest voters for withholders and use its colluders' stated delays.

[leader-attribution.md](leader-attribution.md) has since fixed both.
