# Repair overload and busy lanes on lossy links

**Problem.** At `cd969e3`, [filler with 1% loss](hostile-capacity.md#filler-with-loss-not-solved) raised the latency of 40 members to seconds, and three more attacks were at or beyond 1.20.

**Method.** The per-block trace of [hostile capacity](hostile-capacity.md), with each request and the holders of each large proposed tip. Figures are p99 in ms from single real
runs at n = 40 with 1% loss; filler is shortened to 35 s. Most filler runs were invalid for an emulator lateness of 2 to 3 ms. The host's speed moves them by 100 ms, so only the first rows' gains are certain.

## The collapse had four causes

| Cause | Change | Before | After |
|---|---|---|---|
| A stalling lane has a low rate, so it never counted as heavy and was proposed at once | A stall makes it heavy, and waits grow with the backlog | 5,308 | 1,090 |
| Every replica asked the same few proven holders, with up to four hedges behind the first request | Busy holders rank lower; a replica that is behind hedges later and less. Measured together with a longer wait, and none for a lane with a gap | 1,090 | 831 |
| Relays of heavy lanes put 8 to 14 MB/s per replica ahead of the responses on the repair stream | No relays beyond their quota | 831 | 444, 532 |
| Lanes earned large optimistic windows between two stalls (no loss) | A stall counts for 15 s, while the lane is busy | 901, 582, 473 | 377, 569 |

The simulator has no limit on CPU or disk. There the same run went from 384 ms, and 898 at the worst entry, to 287 and 296, with the rules as they were before the independent attempt.

**The stall of 2 s without loss was the disk.** The guess had been a merge of the id index. The trace shows `fdatasync` taking 200 to 300 ms on all replicas for eight seconds, after they had
written about 55 GB to their one disk at 1.3 GB/s. No request was sent meanwhile. Why the virtual disk slows down was not established.

## Other findings

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| 1% of an onset's messages took 1.3 s | After a stall, the first replica to answer seemed to overtake the rest, and the client turned to unused members, a third of them hostile | A grace period; prefer replicas with recent receipts | 1,220 to 1,303 in that second | 434 to 676 |
| `advert_flood`: victims were 60 ms late once a second | Their relays were often victims too, and each complaint spent 16 kB of a push budget | Choose among the first holders; charge pushes by size. Not measured apart | 344 | 311 |
| `hostile_lanes`: some first bursts cost 200 ms instead of 80 | Backup pushes sent a burst's unproposed batches too, and the budget ended after 16 voters | Push only what may be proposed | 324 | 309 |
| `withholding` with 2 MiB messages: each fragment was fetched again on arrival | `f` adverts of a fragment and one member that was ahead looked like a fork | Count only contradicting adverts | 200 to 1,400 requests/s | 100 to 300 |
| All honest, n = 13, simulated: an eightfold burst left seconds of backlog | No parity above 6 MB/s of group load | Parity up to a third of the uplink | 3,404 to 4,821 | 319 to 336 |
| All honest, n = 7, 330 ms round trips, simulated: a busy lane was reported as it started | An idle link carries too few frames to show 1% loss | Parity until 300 frames have arrived | 5,685 to 10,888 | 719 to 721 |

The last change costs something: datagrams that a pause or partition drops are fetched or pushed again, whereas a stream would deliver them. Two simulated pauses that began within the
first 300 frames recovered 2 to 3 s later. Its first version kept the whole link lossy for longer, which also duplicated votes and shards and failed seven scripted tests.
On real processes at n = 40, a tenfold burst with loss did not improve (1,106 before, 1,155 after, both invalid).

Kept without a measurement of their own: the leader no longer waits for the adverts of late voters, and the capacity allowance again counts the lane's own turn.
The fillers run the same replica code, so the parity changes also apply to their traffic. That share of the gains was not separated.

## The independent attempt

A second model attacked the first version in the simulator, with a new strategy, `hidden_adverts`. Three rules harmed honest lanes:

| Rule at `e5b0329` | Harm | Replacement |
|---|---|---|
| Report a lane for one large entry that arrives late | A busy lane over eight regions lost 15% of its throughput | None; its gain was never shown |
| A backoff that grew with each sample of a stall | 17 s of recovery after a partition instead of 1 | A fixed time, and only if blocks were timely |
| Waits and omission timeouts that grew with all lanes' backlog | A leader could censor for 7 s instead of 3 | Only the wait for a needed voter grows, with the lane's own backlog |

Of 74 of its scenarios, `cc4f143` has a p99 more than 15% lower than `cd969e3` in 24 and more than 15% higher in 10. Three left messages unsaved before, and another one does now. All four are one kind:
a lane of 2 MB/s or more is reported, by the colluders and one honest member, and the certified path carries less than its load. The outcome of a single seed changes with every edit.

## All other runs

`cd969e3` and `cc4f143` alternately on a second machine, p99 in ms. Runs with * were invalid, with up to 64% steal time.

| Run | Before | After |
|---|---|---|
| All honest, no loss | 274, 272, 330* | 276, 449*, 322* |
| `burst`, n = 13, with loss | 520, 582, 545 | 627, 430*, 872 |
| `advert_flood` with loss | 328, 1,548*, 647* | 315, 561*, 524* |
| `filler` with loss, `time_scale = 0.4` | 6,816*, 15,008*, 7,012* | 1,016, 1,073*, 1,327* |

The old filler run with 64% steal time reported ten replicas that did not catch up and ten durability violations. The audit counts an unreadable or incomplete log as one; their texts were not kept.

The burst looked like a regression, so it was repeated on the first machine. `cd969e3` had 477, 487, 614 and one run with 28% unsaved; `cc4f143` had 745, 408, 434, 395, 399, 397 and 545.
A guess for the outliers was that two copies of the busiest lane exceed the quota of its link to the leader. Without the second copy: 383, 469, 434, 403, 1,090, 383 and 455. Dropped.

At n = 40 on the first machine, with loss unless stated:

| Run | p99, ms |
|---|---|
| `cc4f143`, all honest | 334*, 299*; 289 without loss |
| `cc4f143`, repeated because invalid: `advert_flood`, `hostile_lanes`, `filler` | 346*, 336*, 586* |
| `cc4f143`, `slow_leader` stages 2 to 4 | 307, 309, 309 |
| `cc4f143`, `hostile_lanes` stages 1 and 3, with 15% steal time | 522*, 438* |
| First version, 40 s: `slow_leader` stages 1 to 5 | 336, 377, 315, 332, 317; up to 506 at one entry replica |
| First version, 40 s: `hostile_lanes` stages 1 to 3 | 367, 326, 375* |
| First version, 30 s: `withholding` stage 2, and stage 3 without loss | 565*, 518* |

The [promise check's](promise-check.md) failed `complaint_intact` schedule was then run three times with each build, all at once. The worst entry replica's ratio was 1.08, 1.07 and 1.07 before,
and 1.07, 1.20 (a violation) and 1.09 after. The 1.61 did not recur, and a regression is not excluded.

## Not built

What remains of filler is the cost of valid load on a machine with 40 replicas. An honest tenfold burst raises p99 on it about as much. Each way of throttling it fails somewhere:

- **Less capacity for late voters, or for lanes that are always full.** A filler votes, or stays just under its share. With votes, the run had 412.
- **A capacity that follows the blocks' delay.** Max-min sharing then cuts an honest hot entry to the fillers' rate, and any attack that adds delay would cut throughput.
- **Credit that starts small.** A 2 MiB message needs its whole window at once to meet its target, and thirteen of them at once already cost a second.
- **An idle optimistic window below one full batch.** The scripted adversaries would get weaker, and a real one would send smaller batches.
