# Following a full host that the quorum needs

## Problem

While `f` members do not vote, every block waits for the slowest honest host. Once that host was full, the group made it worse. The leader stretched its interval to 600 ms,
put the backlog into bodies that travel on streams, and kept up to 8 MB in flight. On 500 hosts, one such host caused 46,349 unsaved messages. The pace also rose by only 20 ms per second,
from a request that was relative to the agreed pace, so it took 4 to 8 s to follow the start of the load or of an attack.

**Method.** The [simulated slow hosts](slow-host-model.md) with 13 members, 2.2 MB/s and the three failures. One needed host has 20 to 55% of steal time, and its cost is its `link_count`.
Each figure is one seed, in ms. The runs are chaotic near saturation, and the collector and the relay exemption landed in between, so only figures within one table compare.

## Design

| Step | Starts when | Why not earlier |
|---|---|---|
| A host requests the interval that it needs, up to 120 ms, from a sample every 400 ms | It waits for a core 30% of the time | |
| It requests twice its standing queue, up to 240 ms | It has added 120 ms to every round trip for about 0.6 s | The longer interval costs 50 to 100 ms at the median |
| The stretch, up to 360 ms; a body holds at most 240 ms of the limit | The oldest block exceeds the normal commit time | As before |
| The leader scales all rates, down to a fifth, and keeps three blocks in flight | Commits take twice the normal time | Fewer blocks save more than fewer bytes, and refuse nothing |

The backlog then stays with its owners, whose admission refuses the excess. Members check the leader against a share that they derive with a lower target.

| The host's cost; p50 / p99, or unsaved of 18,000 | Before | After |
|---|---|---|
| 65 | 289 / 436 | 300 / 537 |
| 80 | 355 / 885 | 410 / 774 |
| 90 | 5,732, and a leader change | 527 / 1,573 |
| 100 | 8,984, and a leader change | 1,425 |
| 65, seconds behind when it becomes needed | 24; p99 8,913 | 441 |
| 85, the same | 10,840, and two leader changes | 9,014, and one |

## Options

**The bound on the stretch alone gains little.** At three costs, with the pace at most 120 ms:

| Bound | Just full: p99 | Overloaded: unsaved of 144,000 | Far overloaded |
|---|---|---|---|
| 600 ms | 3,539 | 29,294 | 77,872 |
| 280 ms | 1,909 | 21,959 | 80,986 |
| 140 ms | 2,933 | 20,690, and a leader change | 88,339 |
| 600 ms, and a pace of up to 240 ms | 1,204 | 10,767 | 72,599 |

A bound of 480 ms carried slightly more than 360 ms. In the one run under lasting overload, at a higher cost, the saved share then swung between 37 and 100%.

**The pace beyond 120 ms needed four signals.**

| Signal | Result |
|---|---|
| A waiting share of 50% | On 50 real hosts all groups stayed at 240 ms under attack. Steal time keeps the share at 60 to 80% at any interval |
| The mean of the host's own delay | It includes the burst of work for one block, which grows with the interval: p99 926 to 1,122, against 696 at 120 ms |
| Three times the delay's recent minimum | At a cost of 90, p99 1,573 against 3,523 without it. On calm real hosts the mean interval was 150 to 190 ms for no gain |
| Twice that minimum, from 120 ms on, and a pause does not count | Chosen |

**The throttle** first multiplied its share by a root of each block's lateness. The blocks in flight each corrected the same excess, and the share fell to 0.12 where about 0.35 was sustainable.
It now derives from the share at the block's proposal. The agreed pace fell to 120 ms in the deepest overload, apparently whenever late voters counted as timely; it now falls only after a second of lower requests.

**The all-honest pace.** A replay of real hosts' samples gave mean intervals of 94, 112 and 120 ms in three groups while each host held its peak request, and 82, 99 and 119 without that.
A threshold of 40% gave 57, 60 and 97, and was not tried on real hosts.

**A window that does not shrink** for load beyond the guarantees seemed to help lanes to which clients had moved. By itself it changed p99 from 1,761 to 1,573, within the noise, and was removed.

**Not built: a pace that follows a lagging host that is not needed.** Any hostile member could then impose it.

## A run on real hosts that refused 39,000 messages

It preceded the fix of [the filler's onset](bugs/filler-onset-passes-for-burst.md). A needed host of two groups had 72 to 95% of steal time as the filler began, and 69 to 87% ten seconds later.
No leader was replaced, and the load generators counted 687 messages without an answer; the rest were refused. Between and after those episodes, the leaders sent about twice their normal bytes, probably because the limit had risen.

A simulated host with 90 to 95% of steal time for 2.5 s did not reproduce that rise with the fix, and a lower growth factor for the limit changed nothing. It showed another fault: the pace fell to 40 ms during the stall,
which can end the throttle just before the backlog is ordered. The pace now stays while a block is late. In two seeds, the unsaved messages fell from 3,365 and 3,470 to 2,832 and 2,779.

A lane may hold its guarantee times the share to the power of 0.75. With the square root, saved messages took up to 3.7 s under a lasting overload.

## What remains

- **A host that is seconds behind when it becomes needed** stalls the group until it has fetched its history. The last two rows of the first table show no gain there.
- **A sudden deep overload** leaves signed batches in lanes that then drain at a fifth of their rate. In an intermediate build, 1 to 3% of the messages timed out instead of getting `busy`.
- **Saved messages take about 3 s** under a lasting overload, and the saved share varies between 50 and 95% per second. A step to eight times the cost refused 2.6 s of a load that the host then carried.
- **A backlog of honest lanes raises the limit** while it drains, and filler fills that. One simulated run reached 20 MB/s that way.
- **The pace falls slowly** while the hosts still wait over 7.5% of the time: from 240 ms it takes about 11 s to reach 40 ms. Below that share it falls at once.
