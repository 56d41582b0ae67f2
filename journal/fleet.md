# Real machines: what broke at each size

All runs used virtual machines whose traffic passes through user-space tunnels on their own cores, at MTU 1500. A
machine with a replica of 40 was 34 to 43% busy on two cores, of which the replica itself took 0.24 to 0.29 core. A
packet therefore costs roughly 100 µs, several times more than on loopback, and processors differ by up to a factor of 2.
Every figure is one run. `docs/performance.md` has the final tables.

## One group of 13

Nothing broke. Baseline, flooding and withholding matched the emulator, and power cuts that drop unsynced writes lost no
receipt. After a power cut the message id index reports damaged runs and rebuilds them. A member that returns from a
power cut or a partition has its lane on the certified path for 20 s, so its clients see p50 338 ms instead of 245 ms.

## One group of 40

**Problem.** `advert_flood.toml` had a p99 ratio of 2.01. `withholding.toml` collapsed from its 2 MiB stage on and stayed
so after it, with gaps of 9 s and 10,060 unanswered messages. The simulator showed neither, since it has no jitter from
CPU contention and no cost per packet.

**Wrong guess 1: the slowest of 27.** While 13 members do not vote, every block waits for every honest host, and one host
had 18% steal time. But the control run with 13 silent members had a ratio of 1.02.

**Cause.** Interface counters showed the leader sending 13 to 21 MB/s and up to 20,000 packets/s, against 5.7 MB/s and
5,100 before the attack, and to all honest members instead of the 13 victims. One late advert made a pair of lane and
member eager for four round trips, and with real jitter some advert is always late. In the collapsed run only the first
leader's log showed it losing its quorum.

| Change, each on top of the previous | Flood, 2 cores | Withholding, 2 cores | Flood, 4 cores | Withholding, 4 cores |
|---|---|---|---|---|
| None | 2.01 | collapse | | |
| A link with a standing queue gets fewer statuses, and no repeats, parity or backup pushes | | 1.48 (2.85 with 1% loss, against 1.81 before) | | |
| The block interval stretches when commits are late; a needless backup push ends eagerness and widens the member's slack; relays end when the owner's copy arrives | | 1.82 | | |
| Other work on the main branch: admission, catch-up, leader changes | 1.57 | 1.40 | 1.29 | 1.14 |
| Other work: choice of relays, dispersal; other hosts for 2 cores | 3.01 | 1.36 | 1.17 | 1.09 |

The ratios in rows 2 to 4, and those for withholding in row 5, are against the seconds before the attack. The differences
between single runs are as large as the effects, so only these are established: the collapse did not recur in six runs,
and the leader's packets fell from 15,000 to 9,200 a second.

**Wrong guess 2: the needless pushes also explain the higher median.** They did not: p50 stayed at 334 to 336 ms without
them. On four cores it is 264 to 268 ms with the same build. What remains on two cores is the hosts' queueing at 60% CPU use,
of which each step of a bare quorum sees the maximum over 27 hosts.

## 100 one-core machines

Four regions, 30 to 140 ms apart, with 0.1% loss. A one-core machine is throttled as it nears its limit, which shows as up to 25% steal time.

**Placement.** Equal replica counts per host would put two members of groups of 40 on one core. Hosts are now balanced by
an estimated cost of 14 plus the group's size, a fit to the hosts' CPU use with 13 and 40 members.

**Relays fed on themselves.** One replica per core with the default parameters was saturated, and a replica received 9.5 MB/s
for 2.1 MB/s of payload. One fetched batch requested two relays for its lane for up to 600 s, and the extra traffic made
more batches late. Ending the relays when the owner's copy of that batch arrives left 0 to 0.5 MB/s of relayed
batches per replica, and 4 demoted honest members instead of 23. It did not lower p99 (3.2 and 3.3 s): the busiest entry
replica of 40 alone must send 14,000 packets/s, more than a core carries.

| Replicas per core | Block interval | Entry skew | Build | p50 | p99 | Hosts busy |
|---|---|---|---|---|---|---|
| 1.06 | 40 ms | 1 | Before the stretched interval and the relay change | 399 | 3,178 | 94% |
| 1.41 | 40 ms | 1 | The same | 594 | 4,030 | 96% |
| 1.41 | 100 ms | 1 | The same | 514 | 4,391 | 95% |
| 2.47 | 100 ms | 1 | The same | 5,997 | 67% saved | 100% |
| 1.06 | 100 ms | 0.5 | Stretched interval | 287 | 647 | 73% |
| 1.41 | 150 ms | 0.5 | Stretched interval | 395 | 778 | 74% |
| 1.06 | 40 ms | 1 | Both | 377 | 3,277 | 89% |
| 1.06 | 100 ms | 0.5 | Both | 297 | 522 | 78% |
| 1.41 | 150 ms | 0.5 | Both | 352 | 655 | 78% |

**Catch-up was slower than the load.** After a region's power cut, 13 replicas had not caught up 45 s after the load had
ended, and gained 0.1 to 0.5 MB/s. The first guess was a flood of duplicate responses. The per-link counters showed instead that
many links ran at 200 to 235 kB/s, the pacer's minimum, on hosts that were up to 36% idle. A throttled host adds delay at any
rate, so the delay-based pacer falls to its minimum. A 512 KiB chunk then takes 2.5 s, and the fetcher reads that as a
queue and shrinks its own window to two chunks.

Raising both floors together, the link's from 200 to 800 kB/s and the fetch window's from 1 to 3 MiB, let all 141 replicas
catch up under load. They were not tried separately. The longest gap fell from 19 s to 2.2 s, but the first run also had an
earlier outage of three hosts. This treats the symptom: the pacer still cannot tell CPU throttling from a queue.

## Collapse after an attack and a partition

**Problem.** `fleet.toml` on 100 one-core hosts survived power cuts to a whole region at 1.41 replicas per core, but not its own
sequence of a hostile phase and then a partition, even at 1.06. Groups of 31 and 40 stopped for 10 to 45 s although three
quarters of their members were connected, and had not recovered 50 s after the heal. No receipt was lost.

| Build, each on top of the previous | Replicas per core | Saved/s of offered | Busy replies | Longest gap of the largest group |
|---|---|---|---|---|
| `ac4a5aa` | 1.41 | 11,050 of 24,000 | 7.5 million | 43 s |
| `8097e58` | 1.06 | 12,711 of 16,000 | 2.8 million | 18 s |
| `45a8d30`: heartbeats while an advert waits; a hedge budget that follows the client's load | 1.06 | 11,858 | 3.4 million | 45 s |
| `8fb7d8b`: no hedges or early fetches while most peers are overdue | 1.06 | 14,665 | 0.4 million | 5 s |

**Wrong guess 1: the clients.** Each host's client had a budget of 400 hedges/s for about 100 messages/s, and the logs held half as
much again as was saved. The budget was a real defect and is fixed, but the third row shows that it was not the cause.

**Wrong guess 2: a protocol stall.** The simulator had just found one that needs a long block interval, as this scenario has. Its fix is
also in the third row. The same schedule on one machine, with 40 members at 1,000 messages/s, had a gap of 300 ms.

**Cause.** One group of 40 on 40 hosts, with every status polled each 5 s, showed it. The hostile members' hosts were saturated by
their own attack and fell 10 to 60 blocks behind. They stayed there after the attack, and did not vote, so the partition
left no quorum. One of them sent 2,000 requests a second, 60% of them hedged, and received 12 to 17 MB/s for a load of 2 MB/s, with no idle
time. It kept doing so for 20 s in which nothing was ordered. The timers of small requests ignore the requester's own queue, and an overdue
request leaves the byte budget, so each late response caused up to four more.

**Change.** If more than half of the peers have an overdue request, the delay cannot be the faulty members' alone. The fetcher then sends one
request per blocking or background need, and none for early ones. The peak fell to about 700 requests a second and 12 MB/s. A hedge
delay from measured response times was not built: the holders that answer most could raise it, and every attack ratio depends on it.

**The cause behind that.** Why did the hostile members stay behind after their attack? One machine reproduced it with 13 members, emulated regions, 70 Mbit/s and
`queue_ms = 500`. Honest replicas sent 2.4 MB/s of responses while all of them together made 12 requests a second, so the former attackers were asking. Their invented adverts
were up to 1,000 batches ahead, a slot's newest sequence never fell, and an owner does not push what its peer has advertised. They therefore fetched every
batch, from two holders at once, for minutes.

| Build | Saved/s of 4,000 | Longest gap, s |
|---|---|---|
| Before | 3,260 | 4.8 |
| Request sizes follow the lane's batches, with other changes from `attacks.md` | 3,759 | 1.9 |
| The same, and fetches wait four times the links' queueing delay (dropped) | 3,691 | 3.5 |
| An advert far below the newest retracts it, and large needs start with one holder while 300 kB are awaited; two seeds | 4,015; 4,006 | 0.5; 1.5 |
| The same with the wait (dropped: no gain) | 4,008; 4,044 | 1.3; 0.6 |

The last two changes were not measured apart. A second model then found that one hostile lane could keep 300 kB awaited and so serialize every other need's requests.
Needs of at most 8 kB, and those with a failed request, are now exempt. Three seeds then saved 3,980, 4,023 and 4,002 a second, and the first left over 1% unsaved.
On 100 hosts the collapse did not recur in two runs: every message outside the partition was saved, and the longest gap was 1.5 s.

**What remains is the ratio.** With regions 30 to 140 ms apart, 31 members behind the emulator had a p99 of 434 ms all honest, 598 ms with `f` silent and 594 ms under
attack (that run had 16% steal time), which suggested geography. **That guess was wrong for the real hosts:** with all regions 100 ms apart their ratios were much the same. The busiest hosts were at 95 to 99% of
their core under attack, and a bare quorum waits for them.

## One group of 40, again

At `34b770c` on two-core hosts, the flood, withholding and complaint scenarios had ratios of 1.30, 3.02 and 1.55, all invalid. In the last two, one host lost 37 to 39% of its time to the
hypervisor. The withholding figure is worse than the 1.31 of `8097e58` on other two-core hosts, and a regression on small hosts is not excluded. On four-core hosts, `2869db4` had four valid runs
without a violation.

## 1,000 machines

There is no result. One cluster of that size was started, but was shut down before a run had been collected, and it used much of
the machine time that was available.

`fleet_outages.toml` on 100 hosts later had no violation at 1.06 replicas per core. At 1.41, three of six groups had not recovered 30 s after the region's
return, with the busiest hosts at 100% of their core. The machine time that was left then could not pay for a larger fleet.

## The coded path: rehearsals on 100 hosts

| Rehearsal, 160 replicas | Result |
|---|---|
| Power cuts at full load: all six leaders, three hosts, then a region; default parameters | Every message saved, no receipt lost. The longest gaps of the median and the worst group were 860 and 660 ms. One honest leader was replaced 11 s after the start, without a fault |
| Upgrade from `171778e`, one member at a time within 15 s, 1,000 messages/s | Every message saved, after one pause of 6 to 8 s |
| `fleet.toml` with six groups | p99 451, 946, 541, 469 and 1,044 ms: honest, failures, silent, healed, filler. Three slow hosts had not finished their audit 4 s after the nominal end; allow 30 s |

A run whose command reached the hosts after its start time began with empty disks and never formed a quorum. It showed that clients of a group
that cannot save drove the hosts from 52% to 100% busy, so the Rust client now probes an unavailable replica with one message.

## Sixty groups on 1,000 hosts (`b1a227b`)

The run preceded the last fixes, and was not repeated. The table is at the end of this entry. All 1,000 hosts reported, with 85 million messages
offered. No audit found a lost or reordered message, and nobody was sanctioned. Two honest leaders were replaced, at 131 and 135 s. All honest, the fleet behaved like the rehearsal.

**What broke.** In 11 groups, messages were refused or timed out outside the partition. A group's p99 follows its busiest honest host:

| Busiest honest host during the three failures | Groups | p99 of those groups, ms |
|---|---|---|
| Up to 76% busy | 11 | 487 to 585 |
| 78 to 89% | 38 | 491 to 3,080 |
| Over 90% | 11 | 921 to 3,244, and two groups that share one host left a fifth of their messages unsaved |

The rehearsal had hidden the second fault. From 60 to 90 s after the partition healed, 32 hosts were over 90% busy, most of them in the region that had been
cut off, and some had been at 51% before. Their groups had a p99 of 1 to 4 s, and the filler that followed made them refuse messages.

**Wrong guess:** catch-up is too slow on one core. Traces on 100 hosts showed that nearly every member had caught up 5 to 20 s after the heal.

**Cause.** A member that has just caught up has not decoded its recent blocks, so it declared itself starved, and every other member sent it a
second set of slices (`recoded-slices.md`). On a busy host those made it miss further blocks, which kept it starved. The defence against a starving leader had
brought back what the design forbids: extra traffic when a member is late. A slow host under attack enters the same loop.

**Fix.** A member whose event loop waits for a core over 30% of the time asks for no recoded slices, and requests what it lacks. Single runs on the same 100 hosts:

| Build | p99 10 to 30 s after a heal | 30 to 60 s after it | Honest / three failures / filler / silent |
|---|---|---|---|
| `b1a227b`, or its successor before the fix | 1,860 | 647 | 455 / 950 / 3,604 / 541 |
| Recoded slices switched off | 496 | 442 | |
| With the fix, and the shorter overdue path | 1,516 | 461 | 444 / 569 / 696 / 500 |

The cost is that such a member has no defence against a starving leader but its requests.

The last cell of that row was the best of four runs. The three planned runs of `1202eca` gave 881, 823 and 631 ms under the three failures and 1,081, 827 and 819 ms
under filler, with every message saved. So the fix removes most of the filler's tail, and little of the three failures'. The first 30 s after a heal are still slow.

With default parameters, the third run of `1202eca` left 124,660 messages of one group unsaved, from the three failures on. Two hosts were reported lost when
that run ended, and one of them ran a member of that group. With `f` members not voting, one failing honest host stops a group, but the time of the loss
is unknown, so it was repeated four times on 100 fresh hosts, none of which failed:

| Run | Honest / three failures / filler / silent, p99 in ms | Unsaved |
|---|---|---|
| 4 | 590 / 1,344 / 2,310 / 655 | 0 |
| 5 | 475 / 852 / 1,409 / over 1% unsaved | 15,259 in two groups, all in the silent phase that follows the filler |
| 6 | 477 / 815 / 975 / 541 | 0 |
| 7 | 453 / 1,360 / 1,778 / 557 | 0 |

So the defaults can stall a group on these hosts without a host failure. Runs 4 to 6 also replaced an honest leader 11 to 20 s after the start. Neither is traced.

A 30-minute `mixed_attack` with 13 members (`b1a227b`) stopped saving after 764 s. Each replica had written 1,857 MiB and the host had 24 GB free, so the disk was
very likely full; the replicas' stated reason was not recorded. That scenario needs about 60 GB for 13 members.

## The figures of those runs

### Sixty groups

1,600 replicas in groups of 13 to 40, on one-core machines in four regions 30 to 140 ms apart, with 0.1% loss, an MTU of 1,500 and the
[sized parameters](../docs/performance.md#sizing). Adversaries and load generators share those cores. This is one run of `b1a227b`; [testing](../docs/testing.md#many-hosts) has the commands.

|Phase|Saved/s|p50, ms|p99, ms|Ratio|Median group: p99, ratio|Worst group|Unsaved|
|---|---|---|---|---|---|---|---|
|All honest|239,950|319|461||446|655|0|
|`f` silent|238,803|385|1,028|**2.23**|532, 1.18|**Over 1% unsaved**|69,367|
|Flooding, withholding, complaint abuse|236,983|422|3,949|**8.57**|811, **1.81**|**Over 1% unsaved**|108,013|
|A region cut off|225,050||||||894,288|
|After the heal|240,154|356|1,335|**2.90**|518, 1.15|**4,030**||
|Filler|231,401|492|**Over 1% unsaved**||901, **2.07**|**Over 1% unsaved**|105,737|

A replica used 0.10 to 0.12 core and at most 140 MiB. Measured from outside during the three failures, the median machine used 70% of its CPU and 10% of its memory.
CPU pressure averaged 37 to 45%, and steal time 1 to 3%, with 44% on the worst host. Nobody was sanctioned; two honest leaders were replaced.

**Promise 2 does not hold on this fleet.** Without `f` votes a block needs every honest member, so a group's p99 follows its busiest host.
Saturated hosts also requested extra slices, which loaded them further. [That is fixed](fleet.md), but was measured again only on 100 hosts.

### Small hosts

160 replicas in six groups on 100 such machines, at `1202eca`. The figures are p99 in ms. The first three runs of each column lack two failed hosts' results, 5% of the messages.

|Phase|Sized parameters|Defaults, seven runs|Target|
|---|---|---|---|
|All honest|434 (444)|453 (590)|550 and 1,000; the floor is 395|
|`f` silent|**532 (541)**|**557 (unsaved)**|1.20 times|
|Flooding, withholding, complaint abuse|**823 (881)**|**852 (10,945)**|1.20 times|
|Filler|**827 (1,081)**|**1,778 (unsaved)**|1.20 times; the scenario fails only above 2.0|

**With the defaults, two runs left 124,660 and 15,259 messages unsaved, and at least three replaced an honest leader** before any attack. The causes are not traced;
only the first had a failed host. The sized runs saved every message. The lane path's all-honest p99 with the sized parameters was 6,226 ms.
