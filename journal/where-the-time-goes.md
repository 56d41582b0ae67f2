# Where the time goes

## Questions for real hosts

One machine with 32 cores cannot answer these. Its packets cost a few microseconds, its cores are equal, and one group of 40 with its emulator fills it.

1. On 50 one-core hosts: which step of a block exceeds its limit, on which hosts, and do their CPUs compute, send or wait? Do the new rules replace honest leaders there?
2. On 1,000 hosts: the same for all 60 groups. The slowest of 1,000 hosts decide the fleet's p99, and 100 hosts have hidden a fault before.
3. On 50 hosts, after the [relays to a slow leader](bugs/overdue-relays-overload-slow-leader.md) are bounded: is every message saved under filler, and is the tail under attack
   still worse than the release's? The overload needs a leader whose core is full of packet processing, which one machine has not reproduced. The answer decides whether the fleet is worth running.
4. On 1,000 hosts, once, with `fleet.toml` and the default parameters: do 60 groups save every message and stay within 800 ms under the three failures, and do they recover from the loss of a region?
   No smaller run has the fleet's slowest hosts, and the current code has never been cut off from a region on real hosts.
   At most 500 hosts were available again, so the run has 30 groups at the same density. Groups share only hosts, so the full fleet would differ by having twice as many chances of a slow host.
5. On 13 one-core hosts: what does a receive cost, apart from a send? The earlier figure of 190 µs is for both together. The answer decides whether a full host must also receive less.
6. On 50 hosts, for each prototype by itself: how many sends does a full host make, are honest leaders replaced, and what is p99 under the three failures and under filler? The imitated slow host has no real steal time.
7. On 50 hosts, beside the release and the skeleton, and then once on 1,000: the same for the merged changes.

## Method

The phases of `scenarios/small_hosts.toml` or `fleet.toml`, with the default parameters and `--timeline`, summarized by `summarize_timeline.py` ([commands](../docs/testing.md#where-the-time-goes)).
The hosts are one-core virtual machines in four regions, 30 to 140 ms apart with 0.1% loss and an MTU of 1,500. Their traffic passes through a user-space tunnel on the same core,
and their speeds differ. Each holds 1.6 replicas, the clients of those, and any adversaries among them.

**The full size is 60 groups on 1,000 hosts. Only 500 hosts were available, so the table has 30 groups** with 800 replicas and 120,000 messages/s.

- **The limit** is the time on hosts that need no time. It adds the propagation delays from the entry replica to the leader, to each member, of the `q`-th prepare, and of the `q`-th commit vote.
  While `f` members do not vote, only the others count. It includes no block interval, since faster hosts could shorten that at will.
- Replicas record the time of each step of each block, and the clients that of one message in 16. A message's stages are all on one host's clock.
- Steps on different hosts are aligned by assuming that the fastest proposal of the run took only its propagation delay. That understates them by about a millisecond.
- The hosts' shares come from `/proc/stat`. Sending is nearly all of the kernel's share.

## What a host pays

The hosts are slowed, and rarely stopped: a real-time probe's pauses raise an ideal protocol's p99 under attack from 260 to at most 280 ms in nearly all phases below.
Two of 13 idle hosts each exchanged UDP with the 12 others, for 4 s per row, waking every 8 ms:

| Per second | Busy, % of the first host | Of the second |
|---|---|---|
| Nothing | 1 | 0 |
| 550 sends of 200 B; of 8 packets, 6 MB/s | 7; 8 | 3; 3 |
| 550 receives of 200 B; of 8 packets | 14; 19 | 11; 12 |
| 100 sends of 45 packets, 6 MB/s | 6 | 4 |
| 100 receives of 45 packets | 11 | 5 |
| 1,100 sends and receives of 4 packets | 53, of which 25 are steal time | 18 |

**A receive costs 200 to 300 µs, and a send 50 to 130 µs,** since each scattered arrival wakes the tunnel. Bytes matter less, but not at a leader that sends 16 MB/s.

## 50 hosts: the prototypes

Groups of 13, 27 and 40, with phases of 14 to 26 s. Each row is one run on the same hosts, in this order, of which the worst lost up to 65% of its time to the hypervisor.
Only the rows marked * are release builds; the others cost the event loop a quarter more. The hosts changed by the minute, so **these runs do not separate the gains at p99;** each design's entry has its simulated gain.
Leader changes include the warm-up, and sends are the needed hosts' mean under the three failures.

| Build | p99: honest / three failures / filler / silent | p50, honest | Leader changes | Sends/s |
|---|---|---|---|---|
| Before these changes | 864 / 2,007 / 1,270 / 1,647 | 305 | 6 | 766 |
| [Attribution](leader-attribution.md), and [a pace of up to 240 ms](following-a-full-host.md) | 602 / 1,303 / 1,679 / 1,581 | 266 | 0 | 635 |
| Collector, [exemption](relay-exemption.md) and rare statuses | 578 / 1,475 / 1,335 / 2,884 | 309 | 4 | 524 |
| [The collector](vote-collector.md) alone | 569 / 987 / 1,139 / 913 | 259 | 1 | 500 |
| Attribution alone | 659 / 1,647 / 1,622 / 672 | 274 | 0 | 779 |
| Commit votes wait for the next slice | 1,090 / 1,016 / 999 / 1,663 | 303 | 2 | 466 |
| `0b23896e`* | 1,004 / 3,719 / 1,221 / 1,081 | 247 | 6 | 831 |
| `eccb595c`: attribution, collector and exemption | 598 / 3,523 / 1,761 / 1,122, with 184 unsaved | 336 | 2 | 573 |
| Collector and exemption | 827 / 1,303 / 967 / 713 | 301 | 3 | 516 |
| `eccb595c` | 1,073 / 1,827 / 1,343 / 844 | 340 | 3 | 524 |
| `eccb595c` with the throttle; the hosts are calmer from here | 709 / 2,261 / 1,516 / 696 | 293 | 1 | 528 |
| `eccb595c`* | 2,769 / 807 / 979 / 811 | 258 | 3 | 522 |
| `eccb595c` with the throttle | 635 / 1,139 / 762 / 578 | 293 | 1 | 542 |
| `0b23896e`* | 408 / 815 / 786 / 561 | 218 | 0 | 852 |
| With the throttle, and the collector only for full hosts; steal time rises again | 1,163 / 827 / 848 / 1,188 | 317 | 4 | 603 |
| Exemptions only for outliers | 766 / 1,180 / 1,417 / 696 | 291 | 0 | 521 |
| An allowance for the start of a load | 578 / 958 / 1,253 / 782 | 270 | 1 | 513 |

**The wrong guess was that fewer sends are always better.** On calm hosts the release beat every prototype. The collector's hop added 15 to 35 ms to each message, and whole bodies took the leader from 10 to 16 MB/s, which filled its host.
A waiting share of 30% had switched them on, and most of these hosts have that. Each mechanism now needs a standing queue at the host that it relieves.

## 50 hosts against the release

A new set of hosts, and release builds that took turns with the skeleton, which performs only the coded path's sends, hashes, signatures and syncs at 80 ms blocks.
The new build is `c2db4347` with the first four commits of [skewed-bursts](skewed-bursts.md). Later commits changed the pace under filler, the collector's condition and the sealing, and were not run on 50 hosts.

| p99 in ms, each run | `0b23896e` | New | Skeleton | Required |
|---|---|---|---|---|
| All honest | 322, 553, 365 | 356, 590, 408 | 584, 354, 378 | No worse |
| The three failures | 1,860, 1,393, 1,516 | **590, 786, 647** | | 650; worst 1,200 |
| Filler | 791, 795, 647 | 709, **over 1% unsaved**, 733 | | The same |
| `f` silent, after the filler | 848, 774, 1,196 | 643, **over 1% unsaved**, 745 | 640, 639, 483 | |
| All honest, p50 | 183, 205, 188 | 200, 194, 183 | 175, 170, 173 | |
| Unsaved messages | 0, 0, 0 | 0, **48,997**, 0 | 0, 0, 0 | |
| Leader changes | 1, 0, 0 | 0, 0, 0 | | None |
| Sends/s of the needed hosts, under the three failures | 878, 871, 870 | 766, 789, 758 | | |
| Of the busiest hosts with members of 27 and 40 that do not lead | 1,189 to 1,201 | 1,032, without a standing queue | | 600 |

- **Under the three failures p99 fell from 1,516 to 647 ms,** and the ranges do not overlap. That is 1.01 times the skeleton with `f` silent, and 2.5 times the limit.
- **All honest, p99 was 7 to 12% higher in each pair,** with equal medians of p50. That is within the spread between runs, but not shown to be no worse.
- **The second run collapsed under filler,** which the release never did here. Two groups shared a host that lost 61 to 67% of its time, and once paused for 867 ms. They saved 58 and 65% of the load, and recovered during the silent phase.
  That build let filler's onset [pass for a burst](bugs/filler-onset-passes-for-burst.md), which `84fe0706` fixed. That this was the cause is not proved.

## `fleet.toml` on 500 hosts at `c48bdea2`

At most 500 hosts were available, so this one run has 30 groups, 800 replicas and 43 million messages. The phases last 60 s, and filler 30 s. Steal time was 13% on average. Times are in ms, with the limit in brackets.

| | All honest | The three failures | `f` silent | 53 s after the heal | Filler |
|---|---|---|---|---|---|
| **p99 of the fleet** | **573** (170) | **2,032** (280) | **979** (280) | 528 | **Over 1% unsaved** (280) |
| The same at [`cb398387`](earlier-host-runs.md), on other hosts | 619 | 6,717 | 1,163 | 569 | 1,188 |
| p99 of the median group; the worst | 475; 1,098 | 844; 6,095 | 741; 1,696 | 442; 1,376 | 934; over 1% unsaved |
| Unsaved messages; of those, timeouts | 0 | 1,107; 10 | 0 | 105; 105 | 170,922; 16,403 |
| Unsaved at `cb398387` | 0 | 46,349 | 304 | 0 | 245 |
| Leader changes, with the warm-up | 8 | 0 | 0 | 0 | 5 |
| **The typical saved message** | 257 (128) | 422 (206) | 392 (205) | | 411 (197) |
| Seal; proposal; prepares; sync; commits | 32; 101; 52; 6; 60 | 42; 117; 119; 8; 127 | 41; 108; 110; 6; 118 | | 42; 113; 115; 7; 126 |
| **The slowest 1% of the saved messages**\* | 738 (131) | 3,044 (208) | 1,212 (204) | | 2,649 (205) |
| Seal; proposal; prepares; sync; commits | 87; 400; 82; 36; 83 | 331; 1,620; 465; 21; 580 | 69; 268; 401; 17; 425 | | 143; 495; 1,475; 19; 451 |
| Commit vote of the median block: half, 90%, last | 90, 119, 151 (75) | 163, 194, 219 (130) | 151, 178, 198 (130) | | 158, 188, 213 (120) |
| The median block is final: half, 90%, last | 150, 190, 213 (110) | 288, 336, 356 (200) | 268, 309, 321 (200) | | 284, 323, 342 (190) |
| The less busy 90% of the hosts, %: computing; kernel; disk; hypervisor | 21; 27; 1; 11 | 21; 25; 1; 10 | 12; 14; 0; 10 | | 20; 24; 1; 10 |
| The busiest 10%: the same | 20; 28; 1; 37 | 24; 30; 0; 31 | 17; 21; 1; 35 | | 23; 28; 0; 32 |
| Blocks whose last voter lost over 10% to the hypervisor, % | 85 | 74 | 83 | | 73 |

\* Without the 11, 57, 9 and 52% of them that another member saved, or whose block was fetched.

No audit found a lost or reordered message. A replica used 0.12 core and at most 150 MiB. **The targets of 800 ms and of no timeout are missed.**

- **All unsaved messages outside the partition belong to two groups** of 27, which share a host that lost 55 to 60% of its time and was 97 to 99% busy. The other 28 groups saved every message; under the three failures 13 of them stayed within 800 ms, and the worst had 1,835.
- **Under the three failures those two groups degraded as designed:** no leader change, 0.2% of their messages refused, ten timeouts, and a p99 of 5 to 6 s.
- **Under filler they collapsed,** which no group did at `cb398387`. They saved 24 and 33% of the load, and each replaced its leader after 8 s and then reached a hostile one. The second run on 50 hosts had the same trigger, so this is probably a regression, and `84fe0706` did not end it.
  It is not traced. `e1142901` and `5d909a41` followed this run: during a stall the pace could fall and end the throttle. They were only simulated.
- **Eight honest leaders were replaced before any attack,** as many as before: three in the first 6 s, and five later. Two more changes followed the silent members' return, and four the heal.
- **One region was cut off for 29 s.** 604,210 messages of that window went unsaved; the report does not separate them by region.

## What stands in the way

The typical message is at twice its limit. On 50 hosts p99 under the three failures is at the skeleton's, so the rest of that gap belongs to this message pattern on these hosts.

1. **A needed host with 40% of a core and two replicas.** The fleet has at least one, and it decides the fleet's p99. Even an exempt host makes 590 to 690 sends a second, because it still exchanges a status per block with every peer.
   [Rare statuses](vote-collector.md) remove those, but added a hop and showed no gain.
2. **Filler beside such a host.** The throttle lowers the honest lanes' rate too, and a leader change then reaches a hostile leader. The simulator has yet to reproduce the collapse.
3. **The leader is the next full host.** Certificates and whole bodies move work to it, and the first leader is chosen without regard to its CPU. A leader whose own host is full is still replaced by suspicion, at about a second each time.
4. **Geography.** With `f` members not voting, propagation alone costs 1.5 to 1.6 times the all-honest limit.
