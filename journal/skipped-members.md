# Busy lanes that skip members, and the lane window

**Problem.** The aim was to keep an honest lane's throughput on the certified path while colluders hide their adverts. Asking what the wait protects exposed a larger fault.
Every scripted attack with heavy skipping lanes withheld its votes, which makes the victims necessary and the lanes certified. Colluders that **vote** need no victim, so their lanes stayed
optimistic. At 0.7 MB/s per lane or more, `cc4f143` kept its victims behind for as long as the attack lasted: 2 to 23 times the p99 in simulation, and 720 ms on 13 real processes.

**Method.** Simulated runs of 14 to 25 s with a trace of the leader's view of each lane, then real ones with the time and size of each response. Figures are p99 in ms from single runs with 1% loss.
[Performance](lane-path-figures.md#under-attack) has the final ones.

## In the simulator

n = 13 and four lanes of 2.5 MB/s, unless stated.

| Change | Before | After |
|---|---|---|
| A lane that a member lacks is heavy above what relays carry; repair quotas and waits follow `f`. Not measured apart | 1,285 | 355 |
| A window of 4 MiB, parity by unadvertised bytes, and a queue target that allows for the wait. Honest lane of 2.2 MB/s, reported, with hidden adverts and no loss | 4,700 | 775 |
| The same three, on `burst.toml` | 2,241 to 3,327 | 336 to 346 |
| Owners that skip a replica are its last choice as holders (n = 40, 0.7 MB/s; with a change to the waits) | 461 | 327 |
| Large messages share the fetch rate too (n = 40) | 714 | 262 |
| A wait that ends early leaves its time to the next (5 MB/s, median second) | 338 | 260 |
| Store overtaking batches up to 7/8 of the window instead of half. The others were dropped, and pushed again after 3 s (honest hot lane after a burst, worst second, no loss) | 16,341 | 5,363 |

Two mistakes on the way:

- Waits for a whole backlog let a leader censor for 9 s, because voters had to allow them. Waits now cover slices.
- With earned credit, an owner could be more than eight batches ahead of the leader, which then matched none of its adverts and never saw a quorum.

## On real processes

The first version passed in simulation and still had 720 ms on real processes. The simulator's streams have no flow control or pacing, and its hosts no CPU limit.

| Symptom | Change | Before | After |
|---|---|---|---|
| Each batch was requested two or three times, under keys that shifted with every arrival and proposal | Keep a large range's key while it is awaited | 692 | 700, with duplicates down to 3% of the bytes |
| Responses take 210 to 550 ms. A victim that fell into history stayed there, since history always arrives late | Longer waits and hedges; fetch ahead while lagging | 700 | 274 to 305 after the first 5 s |
| Two relays and a fetch put three copies on one stream (n = 40, 0.7 MB/s) | One relay, with parity; notice a lacked lane sooner | 680 | 330 |

Kept without a measurement of their own: a floor of the sync budget that follows the load, credit that idle lanes must earn, no deferral after a proposed batch,
further ranges ahead of the responses, and no duplicate request after refusals. The adversaries run the same replica code, so the window and parity changes also apply to their traffic.

**Dropped:** pacing a lane at the assumed fetch rate even when its victims advertise sooner. At n = 40 that rate equals the relay limit, so the lanes alternated between the paths: 537 over 35 s, with no steady state.

## The independent attempt

A second model compared about 900 simulated runs of `8b5f502` with `cc4f143`. It found no panic or deadlock, but the new rule harmed honest lanes:

| Finding | Change |
|---|---|
| Loss, or a short pause of any member, made a lane of 4 to 10 MB/s heavy, and left up to half of its messages unsaved | The member must also report the lane, and a single lane must stay lacked for 2.5 s |
| One member that hid adverts kept a lane of 2.2 MB/s overloaded for good, because a window per wait was less than its load | Waits leave a full window its share, and the rule is off where the path itself is too slow |

Of 169 simulated scenarios from both attempts and the new attack, 50 were then over 15% better than `cc4f143` and 15 over 15% worse. The last four changes were not compared.
The worst are the price of the rule: an honest lane of 4.2 MB/s with hidden adverts and false reports went from 259 to 3,851, and a hot lane with the old window needs 40 s to lose a burst's backlog.
Simulated clients retry a busy replica after a second, whereas real ones turn to another. The two cases cannot be told apart, so only repair at the group's whole capacity would serve both.

## The flood on eight regions

Its 120 ms were no cost of the flood: the leader was replaced, and the entry `f` later is in a worse region. The first guess was that complaints exceed the optimistic window at long round trips.
Spacing them by the round trip changed nothing, and was kept. The members near the leader suspected it, at the time when the flooders' frames went missing at the leader. The inferred cause is that it
took all links for lossy and delayed nearby lanes, while their owners saw no loss and allowed no delay. The allowance is now unconditional, and the delay needs `f + 1` links with measured loss.
**That did not fix the cell:** the leader is still replaced in that stage, for a cause that was not traced, and the run had 672 ms (1.52).

## Filler without the disk

`cc4f143` at n = 40 with loss had 416 on tmpfs and 766 on the disk, both valid. On tmpfs the episodes after 50 s are gone. Onsets and scheduling remain: a sync that does no I/O took up to 144 ms.

## All other runs

**A regression that only the full table showed.** At `57713f3`, `partial_adverts` with loss at n = 40 had 408 and 412 ms, each with a view change; the simulator showed none. An awaited range kept the holders
of its first request, which can be the colluders and one overloaded member. With new advertisers added (`d6cdacb`) it had 297 and 293.

From `d6cdacb` are that cell, `filler` with loss, stages 5 and 6 at n = 13, and `withholding`, `slow_leader` and `equivocation` at n = 40 without loss. Stages 5 and 6 at n = 40 are from `b53ff18`, and the rest from `57713f3`.

| Run | p99, ms |
|---|---|
| Four voting lanes of 5 MB/s, n = 13, 22 s, shortly before `b53ff18` | 391, with single seconds up to 522 |
| `withholding` stage 2, n = 40, 25 s, shortly before `b53ff18` | 369 |
| `burst.toml`, n = 40, first version | 737, invalid |
| The flood on eight regions, with 8% steal time | 7,995, invalid. On 12 cores, `cc4f143` had 1,655 and that build 1,982 |

`withholding` at n = 13 without loss was invalid, because its members held nothing back. They own the skipping lanes, so they are now asked last. No scenario yet divides those two roles among the colluders.
In `complaint_abuse` at n = 40 with loss, recovery from the partition took 22 s instead of 4; the limit is 30.
