# Earlier runs on many hosts

These runs precede `0b23896e`. [Where the time goes](where-the-time-goes.md) has the method and the current runs.
They were first explained by pauses and by a cost per byte. A later probe found that the hosts are slowed rather than paused, and pay mainly per receive.

## 500 hosts at `180b1137`

One run, with about 20 s per phase. Times are in ms, with the limit in brackets. The phase of silence follows the filler, and includes its aftermath.

| | All honest | The three failures | Filler | `f` silent |
|---|---|---|---|---|
| **p99 of the fleet** | **733** (170) | **4,030** (280) | **Over 1% unsaved** (280) | **Over 1% unsaved** (280) |
| p99 of the median group | 647 | 1,630 | 6,816 | 1,180 |
| Unsaved messages; leader changes | 0; 6 | 3,647; 108 | 34,110; 28 | 57,387; 13 |
| **The typical saved message** | 273 (133) | 514 (213) | 1,353 (208) | 414 (209) |
| Client, API and wait for the seal | 43 (0) | 61 (0) | 102 (0) | 67 (0) |
| To the leader, wait for the block, and back | 107 (63) | 142 (70) | 381 (65) | 123 (66) |
| Prepares and slices | 58 (34) | 143 (79) | 372 (80) | 109 (79) |
| Sync | 7 (0) | 11 (0) | 46 (0) | 6 (0) |
| Commits and receipt | 58 (36) | 157 (64) | 451 (63) | 109 (64) |
| **The slowest 1% of the saved messages**\* | 1,001 (130) | 4,601 (193) | 10,034 (209) | 9,249 (238) |
| Client, API and wait for the seal | 141 | 140 | 5,876 | 1,364 |
| To the leader, wait for the block, and back | 661 | 1,237 | 890 | 2,348 |
| Prepares and slices | 87 | 1,749 | 1,875 | 4,607 |
| Sync | 38 | 99 | 89 | 26 |
| Commits and receipt | 74 | 1,376 | 1,303 | 904 |
| **The median block: half of the members, 90%, the last** | | | | |
| Proposal received | 37, 75, 107 (60) | 36, 74, 95 (60) | 42, 85, 138 (60) | 30, 64, 72 (60) |
| Body decoded | 80, 107, 143 (75) | 140, 162, 187 (130) | 107, 143, 207 (130) | 127, 146, 152 (130) |
| Commit vote sent | 92, 134, 189 (75) | 171, 209, 254 (130) | 219, 281, 355 (130) | 141, 163, 179 (130) |
| Final | 150, 176, 217 (120) | 310, 347, 378 (200) | 426, 474, 531 (200) | 232, 259, 269 (200) |
| p99 over the blocks of the commit vote | 154, 516, 1,499 | 1,436, 1,631, 2,051 | 2,944, 3,272, 4,358 | 1,684, 1,743, 3,574 |
| **The less busy 90% of the hosts, % of the time** | | | | |
| Computing; kernel; disk wait | 23; 32; 1 | 24; 33; 1 | 27; 37; 0 | 13; 17; 0 |
| Waiting for the hypervisor; for packets | 11; 33 | 8; 35 | 12; 24 | 6; 65 |
| The busiest 10%: computing; kernel; hypervisor | 23; 34; 36 | 23; 33; 37 | 29; 43; 25 | 18; 24; 35 |
| **The last commit vote, % of the blocks** | | | | |
| Its host lost over 10% to the hypervisor | 93 | 76 | 92 | 67 |
| It read the proposal late; synced slowly | 43; 15 | 7; 12 | 16; 10 | 5; 17 |
| It waited for others' prepares; for the body | 33; 8 | 74; 7 | 73; 1 | 62; 16 |

\* Without the 37, 45, 94 and 64% of them that another member saved, or whose block was fetched.

All 550 honest logs passed their audit: of 11 million messages, none with a receipt was lost or reordered. Nobody was sanctioned.

### Why the last ones were last

- **Slower machines.** Every group had an honest host that lost 20 to 65% of its time to the hypervisor. All honest, a quorum leaves it behind, and only its own clients
  wait. While `f` members do not vote, every block waits for it twice.
- **More work.** The busiest hosts hold two replicas. On one of them the replicas took 25% of the core, the tunnel 28%, the kernel's workers 6% and the clients 4%. So the network costs more than the replicas:
  8,700 packets and 10 MB a second each way. Filler doubles the bytes, and those hosts reach 100%.
- **Reactions that add work.** Members took a slow follower for a slow leader, 156 times. A new leader cannot help, each change sends the pending batches again, and some reach a hostile leader.
  In the worst group 18 MB of blocks were not final, a needed member fell into catch-up, and no receipt came for 19 s.

So the hosts are busy, and the tail decides. The order of work is: no leader change for a slow follower, no room for filler on full hosts, and then fewer sends and bytes.

Fifty hosts with groups of 13, 27 and 40 showed the same faults more mildly, with 4% of steal time instead of 14%: p99 was 365, 848, 8,126 and 3,441 ms, with six leader changes.

## 50 hosts, change by change

Groups of 13, 27 and 40, with the same phases. The hosts' steal time varies from minute to minute and dominates every figure, so only large differences mean anything.
Each row is one run on one set of hosts, whose worst had 41 to 56% of steal time. Each build adds to the previous one.

| Build | p99: honest / three failures / filler / silent | Unsaved | Leader changes |
|---|---|---|---|
| `7dde476b`, with [timely voters in the pace](host-pace.md) | 557 / 1,843 / unsaved / unsaved | 100,617 | 18 |
| A first version of [shedding filler](allocation.md) | 5,734 / unsaved / unsaved / unsaved | 216,992 | 21 |
| [A deadline that allows for a slow follower](leader-deadline.md) | 733 / 1,311 / 938 / 799 | 0 | 1 |
| [Seal slots](seal-slots.md), and a steadier pace | 655 / 1,106 / 1,982 / 963 | 0 | 1 |

The deadline ended the collapses. Shedding did not help while false leader changes installed the fillers; with the deadline, filler added up to about 30% to the bytes of the busiest hosts instead of 100%.

## 50 hosts against the release

Three runs of each build took turns on a further set of hosts, with 6 to 13% of steal time on average and 31 to 60% on the worst. Only the two newer builds recorded a timeline.

| p99 in ms, each run | `96fea77` | `f6945bb6` | That, with pathless symbols and [steal time in the pace](host-pace.md#steal-time) | Required |
|---|---|---|---|---|
| All honest | 680, 594, 512 | 408, 705, 485 | 791, 532, 442 | 480 |
| The three failures | 1,270, 1,098, 1,139 | 1,671, 7,242, 1,204 | 967, 1,171, 1,425 | 650 |
| Filler | 1,278, 1,663, 1,081 | 770, 2,245, 918 | 946, 1,188, unsaved | 650 |
| `f` silent | 713, 647, 1,057 | 1,212, 2,114, 815 | 623, 1,458, 7,242 | |
| Unsaved messages | 0, 0, 0 | 0, 53, 0 | 0, 0, 43,439 | 0 |
| Leader changes | 1, 1, 1 | 1, 5, 1 | 1, 3, 1 | |
| All honest, p50 | 291, 272, 260 | 228, 254, 246 | 249, 258, 241 | |
| Cores per replica | 0.126, 0.126, 0.127 | 0.109, 0.115, 0.116 | 0.107, 0.109, 0.119 | |

**The newer builds use a tenth less CPU and have a lower median, but their tail under attack is no better than the release's, and two of their six runs were far worse.**
In eight of the nine runs the group of 40 replaced its first leader within 15 s. In the one that was traced, the leader's own host was a second behind.

The run of `f6945bb6` without a bad phase splits as follows, in ms with the limit in brackets:

| | All honest | The three failures | Filler | `f` silent |
|---|---|---|---|---|
| p99 | 484 (170) | 1,188 (260) | 916 (260) | 814 (260) |
| The typical message | 245 (123) | 411 (203) | 394 (205) | 357 (198) |
| The slowest 1%: seal; proposal; prepares; sync; commits | 85; 314; 43; 38; 61 | 128; 580; 352; 71; 193 | 65; 394; 200; 11; 313 | 89; 458; 171; 7; 221 |
| Commit vote of the median block: half, 90%, last | 85, 123, 144 (70) | 161, 199, 222 (130) | 153, 187, 204 (130) | 145, 170, 186 (130) |
| The less busy 90% of the hosts, %: computing; kernel; disk; hypervisor | 22; 30; 1; 8 | 22; 28; 1; 5 | 20; 26; 1; 6 | 13; 16; 0; 7 |

## 50 hosts at `5040048d`

The same comparison on a further set of hosts, after the relays to a slow leader were bounded. Steal time was 4 to 14% on average, and 23 to 69% on the worst host. Only the newer build recorded a timeline.

| p99 in ms, each run | `96fea77` | `5040048d` | Required |
|---|---|---|---|
| All honest | 432, 750, 494 | 338, 369, 506 | 480 |
| The three failures | 1,597, 1,262, 885 | 2,671, 836, 905 | 650 |
| Filler | 1,368, 1,204, 1,524 | 967, 1,172, 746 | 650 |
| `f` silent | 717, 1,004, 1,352 | 518, 721, 963 | |
| The worst group: all honest | 459, 877, 586 | 371, 766, 770 | |
| The worst group: the three failures | 1,720, 1,343, 930 | 3,408, 991, 979 | |
| The worst group: filler | 1,548, 1,376, 1,720 | 1,020, 1,270, 831 | |
| Unsaved messages | 0, 0, 0 | 0, 0, 0 | 0 |
| Leader changes | 0, 1, 0 | 1, 1, 0 | |
| Cores per replica | 0.130, 0.127, 0.127 | 0.107, 0.109, 0.108 | |

Every median is lower than the release's, but only under filler and for CPU do the ranges not overlap. The run with 2,671 ms had a host with 63% of steal time, and replaced a leader a second after the onset.
[A search for a cause in the code](tail-against-release.md) found none, so further work on 50 hosts had stopped paying.

## `fleet.toml` on 500 hosts at `cb398387`

One run of 30 groups, 800 replicas and 43 million messages, with the default parameters. The phases last 60 s, and filler 30 s. The stages are from the blocks whose height is a multiple of 10.

| | All honest | The three failures | `f` silent | 60 s after the heal | Filler |
|---|---|---|---|---|---|
| **p99 of the fleet** | **619** (170) | **6,717** (280) | **1,163** (280) | 569 | **1,188** (280) |
| p99 of the median group | 500 | 991 | 668 | 473 | 913 |
| p99 of the worst group | 1,450 | Over 1% unsaved | 7,373 | 1,573 | 2,523 |
| Unsaved messages; leader changes | 0; 6 | 46,349; 7 | 304; 1 | 0; 1 | 245; 1 |
| **The typical saved message** | 252 (133) | 423 (214) | 358 (205) | | 397 (200) |
| Client, API and wait for the seal | 34 (0) | 51 (0) | 50 (0) | | 51 (0) |
| To the leader, wait for the block, and back | 106 (65) | 122 (70) | 97 (61) | | 106 (58) |
| Prepares and slices | 50 (30) | 119 (77) | 109 (84) | | 113 (79) |
| Sync | 7 (0) | 9 (0) | 5 (0) | | 8 (0) |
| Commits and receipt | 56 (37) | 123 (67) | 97 (60) | | 120 (63) |
| **The slowest 1% of the saved messages**\* | 841 (128) | 3,894 (217) | 2,649 (200) | | 1,420 (206) |
| Seal; proposal; prepares; sync; commits | 133; 518; 67; 50; 74 | 1,025; 970; 1,104; 134; 660 | 812; 935; 354; 17; 532 | | 96; 379; 641; 29; 275 |
| Commit vote of the median block: half, 90%, last | 88, 118, 161 (75) | 165, 200, 228 (130) | 145, 169, 186 (130) | | 155, 185, 213 (120) |
| The less busy 90% of the hosts, %: computing; kernel; hypervisor | 21; 29; 10 | 21; 27; 10 | 12; 15; 7 | | 20; 25; 8 |
| The busiest 10%: the same | 21; 31; 37 | 24; 32; 30 | 19; 24; 31 | | 24; 31; 32 |
| Blocks whose last voter lost over 10% to the hypervisor, % | 87 | 80 | 74 | | 73 |

\* Without the 15, 48, 35 and 14% of them that another member saved, or whose block was fetched.

All 550 honest logs passed their audit: no message with a receipt was lost or reordered, and nobody was sanctioned. A replica used 0.11 core and at most 138 MiB.

**The targets of 800 ms and of every message saved are missed.** Against `180b1137`, the fleet's p99 under the three failures is worse, over a phase that is three times as long. The median group is better in every phase, and filler no longer collapses any group.

- **One host caused all 46,349 unsaved messages of the three failures.** It held an honest member of two groups, lost 52% of its time to the hypervisor, and was 97% busy. Both groups needed its votes.
  The larger one changed its leader four times, once to a hostile member, and had no receipt for 13 s. In the two groups, 6,747 messages got neither a receipt nor `busy` within 12 s.
  The other 28 groups saved every message of that phase, with a p99 of 598 to 2,540 ms; 10 of them stayed within 800.
- **Eight honest leaders were replaced before any attack,** two of them within the first 10 s. Nine more changes came in the 23 s after the silent members returned and caught up.
- **One region was cut off for 29 s.** 658,409 messages of that window went unsaved, of about 870,000 that the clients in that region offered while it was cut off; the report does not separate them by region. No group but the one above had a gap over 1.7 s.
  A minute after the heal, the fleet's p99 was below its first phase's, and the worst group's 3.7 times its own.
