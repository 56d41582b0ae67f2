# Pacing blocks by the hosts' CPU

## Problem

With default parameters on 100 one-core hosts, the all-honest p99 was 819 to 1,344 ms with busy replies, and groups collapsed
when `f` members fell silent. Per-block traces showed why. The fastest two thirds committed a block every 40 ms, so the leader
saw no delay, while the slowest hosts' inbound queues grew to 3 or 4 s. When those hosts became necessary, their groups stalled
for up to 20 s. The existing stretch cannot help: it needs a standing queue at the *quorum*, of 640 ms for a 140 ms interval.

## The signal

The share of time in which the event loop has work and waits for a core (`schedstat`), over 160 replicas, all honest:

| Interval | Median host busy | Waiting share: median, 67th percentile, worst | p99, ms |
|---|---|---|---|
| 40 ms | 91% | 59%, 68%, 87% | 1,344 |
| 80 ms | 68% | 28%, 42%, 83% | 651 |
| 140 ms | 54% | 16%, 20%, 66% | 565 |
| 140 ms, transport tick of 8 ms | 53% | 14%, 17%, 63% | 537 |

Rejected without building: the peak of a host's own delays, since one honest hiccup and `f` liars would stretch the interval for
seconds; its mean, which slow disks raise; the commit time, which geography and jitter raise.

## Design

Each member asks for 20 ms more while it waits over 30% of the time, and 20 ms less below 15%. The group uses the fastest pace
that a quorum of voting members asks for, so all agree on it and batches stay aligned with blocks. The leader's heartbeat, which
had doubled its sends, and the transport's tick follow.

| Build, default parameters | p99: honest / three failures / filler / silent | Unsaved |
|---|---|---|
| With the new budget only | 1,106 / 4,014 / 1,278 / over 1% unsaved | 77,283 |
| Pace of the `f + 1`-th most loaded member | 610 / 1,262 / 2,179 / 3,785 | 1 |
| Pace of the voting quorum, and bursts divided by established rates | 514 / 967 / 1,204 / 1,737 | 1 |

The `f + 1`-th member is the median once `f` are silent, exactly when the slowest is needed; hence the quorum.
Scaling the heartbeat with `block_interval_ms` instead slowed failover for groups that have CPU to spare, and three tests caught it.

A member now [requests the interval that it needs](following-a-full-host.md) at once, and up to 240 ms.

## Why the three failures still cost twice the latency

The last voter of most certificates was on one of the five slowest hosts, which were 95 to 100% busy; the same two replicas took
19% of the fastest host. On such a host, the virtual network takes 36% and steal time 20%, the two event loops 26%, the load generator 7%,
storage 6% and the API 5%. The attack adds about 8 points: honest hosts make 9% more sends, and hosts with an adversary 42%. The
silent control instead *removes* a third of all replicas from the hosts. Fixes, each measured on the same hosts at 140 ms:

| Change | Honest / three failures / silent |
|---|---|
| None | 578 / 1,171 / 676 |
| `recvmmsg`, two copies of a vote on clean links, an 8 ms tick, slices that wait for their vote, one leader heartbeat per block | 582 / 1,286 / 713 |
| And the heaviest replicas placed on the fastest hosts of each region | 451 / 799 / 557 |

So savings of a few percent are below the variation between runs, and relieving the slowest hosts removes a third of the latency.
Symbols of 1,344 instead of 960 bytes would save about 10% of the packets, but need an MTU of 1,500 on every link, and were not built.

Profiling with `perf record` on these hosts nearly doubles p99, so profiled phases are not comparable.

Much of the remaining tail turned out to be a feedback loop on the same slow hosts, which the run on 1,000 hosts exposed; see `fleet.md`.

## Late votes pinned the pace

On 50 one-core hosts, the interval of a group of 40 stayed at 80 ms during the three failures, although its needed hosts were 92 to 96% busy and p99 was 893 ms.
Under filler, a group of 27 went to 137 ms. The flooders repeat their own votes about 30 blocks late, and a member counted as a voter within 32 blocks. So they stood in for
the slow hosts in the agreement, but in no certificate. A member now counts only while its votes follow the quorum within its round trip and 300 ms.
In three later runs, on other and slower hosts, groups of 13, 27 and 40 were at the limit of 120 ms within 4 to 8 s of the onset. The effect on p99 was not measured by itself.

Counting only the signers of certificates was rejected. Distant honest members would drop out, and one nearby liar could then ask the leader alone for 140 ms,
which the followers would take for a slow leader. Hostile members that vote just within the limit still pin the pace, but they then also bound the slow host's delay.

**A member could also inflate its round trip,** which counts up to 2 s, and then pin the pace with votes that were 2.3 s late. The allowance now uses at most the round trip of `f + 1` links,
one of which is to a correct member. A unit test has that case; it was not run on processes.

The remaining 300 ms stay. One slow host beside `f` hostile late voters sends the same frames as one liar beside `f` honest late voters, so a shorter allowance only moves the power to the liar.
Hostile members can in any case vote at once until the slow host is behind, and then stop.

## Steal time

On 500 hosts, every group had an honest host that lost 20 to 65% of its time to the hypervisor. The run queue's delay includes only the steal time that falls into a wait, and none while the thread runs or its idle core wakes.
`a644abd1` made the waiting share `w + s (1 - w)`, for the run queue's share `w` and the steal share `s` of all cores in `/proc/stat`. A sum would count the overlap twice.

A host with `w` of 17% then asks for a longer interval from a steal share of 16%. Steal time that other tenants cause does not fall with the interval, so a group with over 30% on a third of its hosts stays at the longest one.

Three alternating pairs of runs on 50 one-core hosts follow. The second build also had pathless symbols and the limit on the round trip, and the hosts' steal time varied between the runs.

| ms | All honest, p50 | All honest, p99 | Three failures | Filler | Silent |
|---|---|---|---|---|---|
| Without steal time | 228, 254, 246 | 408, 705, 485 | 1,671, 7,242, 1,204 | 770, 2,245, 918 | 1,212, 2,114, 815 |
| With it | 249, 258, 241 | 791, 532, 442 | 967, 1,171, 1,425 | 946, 1,188, over 1% unsaved | 623, 1,458, 7,242 |

The group of 40 was overloaded in one run of each build, so these runs show neither a gain nor a loss, and the change was reverted.

## The pace oscillated

On 50 one-core hosts with the defaults, the interval of a group of 27 changed between 60, 80 and 100 ms every one or two seconds. Batches are sealed a one-way delay ahead, so each shortening made them
miss their blocks, and the margins grew. The median message waited 29 ms at the leader, and p99 was 349 ms. With a fixed 80 ms, those were 16 and 291 ms. Each is one run.

The rule assumed that the waiting share is proportional to the number of blocks, but near saturation it rises faster. Once the group has reversed a shortening, the next one now needs half of the share, for 30 s.
A delay before every shortening was rejected, since it would also prolong the longer interval after each single disturbance.

## Slices starved a slow member of history

On 500 hosts, a member of a group of 22 obtained no block for 26 s of filler. When the hostile members then fell silent, the group waited 15 s for it. Its host spent all its time on the slices of new blocks, and its history requests
timed out. The others omit a member's slices beyond a lag of 2.56 s, but counted that as 64 blocks, which take up to 38 s at a stretched interval. They now use the times at which the blocks became final.

Ten processes on a busy machine showed the same, with one of them limited to 0.09 core: it obtained 2 blocks in the 9 s before the slices ended, and 10 per second afterwards.
A member that every certificate needs is never that far behind the final height, so it keeps its slices.
