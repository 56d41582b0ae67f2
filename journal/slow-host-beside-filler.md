# A slow needed host beside filler

## Problem

On 500 hosts two groups collapsed under filler, and on 50 hosts one run of three did. [The bug's entry](bugs/filler-beside-slow-host-collapses-group.md) lists the causes.

**The recorded blocks show that filler was not the trigger.** On 500 hosts the shared host was already 7 to 10 s behind, and the fillers stopped voting, so both groups stalled for 7 s and replaced their leaders.
On 50 hosts it lost nearly all of its time for 3 s, just after the filler began. The simulator recovered from both within about 6 s, so the trace used real processes.

## Method

13 members in four regions, 1,000 messages/s of 2,150 B for 24 s, and filler without votes from four members from 10 s on. Member 5 shares a core with a busy loop, at a nice value of 12, 13, 14 or 15,
which leaves each thread 6.4 to 3.4% of the core. It has the value 19 either for 4 s before the filler, or for 3 s within it. A *set* is one run of each of those eight cases, on 32 cores.
The runs exceed the testbed's limit of CPU pressure, and single cases differ by a factor of three, so only the sums compare.

| Build | Unsaved of 144,000, per set | Of those, timeouts | Leader changes |
|---|---|---|---|
| `0b23896e` | 56,395; 36,516; 36,840; 61,220; 44,520; 37,359 | 61 to 6,851 | 13 to 18 |
| Before these changes | 34,434; 40,027 | 3; 5 | 4; 4 |
| All but the throttle's start and floor; one pause at most halves the share | 28,383; 26,885; 27,940 | 0 | 2 to 5 |
| The same without exemptions | 34,414; 39,864 | 2; 0 | 2; 4 |
| With a floor of a half | 30,292; 25,684; 26,679 | 0 to 10 | 2 to 5 |
| With that floor, and a target of three commit times | 32,497; 25,062; 21,155 | 0 | 4 to 6 |
| The leader's share stays 1 | 18,747; 11,649 | **314**; 0 | 4; 3 |
| The same with nine blocks in flight | 23,072; 21,932 | 0 | 8; 7 |

**The regression was real only for hosts that can nearly carry the load.** At the value 12, the release refused nothing after a lag in four of six sets, and the code before these changes about 2,100 messages.
On slower hosts the release was worse.

**The wrong guess was that a lower rate helps a late host.** Its delay is mostly a pause and the catch-up after it, which smaller blocks do not shorten. Any share below 1 also lowers what the lanes admit.
In the simulator, a host with 5 to 10% of its core for 2 s cost 1,110 messages with a floor of a half, 282 with the higher target and unchanged admission, and none with a share of 1.
A share that stays 1 lets a lasting overload time messages out, and its saved messages took 5.3 s. **So the share stays 1 for the first 4 s of late blocks, and then has a floor of a half.** That combination has no set.
On four cores of a busy machine, at the value 12 and with 27,000 messages, single runs left these unsaved:

| Member 5 has the value 19 | `0b23896e` | Before | After |
|---|---|---|---|
| For 3 s within the filler | 1,013 | 17,554; 2,377 | 0 |
| For 4 s before it | **0** | 5,961 | 1,397 |

## What remains

- A host that is seconds behind stalls the group until it has caught up, and a stall of over about 2.5 s still replaces the leader.
- The leader's link to a host with a long queue delivered only a tenth to a third of the whole copies' bytes, so that host fetched its blocks from history.
- Nothing was run on many hosts again.

## Open: an honest overload can stay at the shed limit

`overload_at_defaults` ran on four cores of a busy machine, so every run was invalid. From 5 to 10 s, `0b23896e` saved 55,000 and 52,000 messages/s, the code before these changes 12,000 to 36,000 in four runs,
and the code after them 14,000 to 20,000 in four. In a traced run of the former, the pace reached 120 ms within a second, shedding began, and the limit stayed at 2.7 MB/s for the whole overload while 6 to 14 MB waited.
Arrivals raise no limit at such a pace, and the median lane of that skewed load evidently stayed below an equal share. The release's pace rose more slowly, which probably let its limit rise first.

No fix was tried. A backlog at most lanes also follows a stall beside filler, where the limit must not rise. The runs do not show whether holding the limit after late blocks makes this worse.

## Other leads on the changes for full hosts

Simulated with 10 members. Two colluders delay their slices by 170 ms and do not vote.

| Lead | Result |
|---|---|
| A false echo raises the excused time to 400 ms | No effect. A leader that delays three slices is replaced after 1.2 s with and without it, and two delayed slices delay no block |
| One slot for three or four full hosts | No effect: p99 is 379 and 367 ms, at a pace of 120 ms |
| Whole copies for three full hosts, and slices that exempt none | **The leader stays for at least 20 s, at 514 ms.** The others repair each body, the allowance for slow hosts excuses that, and exempt members do not count as victims. Counting such a copy as a missing slice made the three hosts late, but changed nothing else, and was removed |
| A wrong `relay_count` | By reading, it gains nothing. Such a slice does not count as the member's own, and credit bounds longer slices as it bounds longer bodies. A check would drop the first bodies of an epoch with another size |
| `f` members refuse their clients, and then send filler | No fix exists at the leader: the lanes then look like an honest burst of 1.5 times, in which `f` lanes grow more |
