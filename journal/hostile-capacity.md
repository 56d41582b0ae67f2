# Heavy lanes, stalled leaders and the certified path

**Problem.** At `4a78cb9`, five cells of the attack table missed 1.20 at 40 members, two of them for unknown reasons.

**Method.** The per-block trace of [attacks](attacks.md#forty-real-members-tracing-each-slow-block), with the duration of each loop iteration and
`fdatasync` added. Figures are single real runs at n = 40, in ms, and show whether an event is gone. Steal time moved between 0 and 22% within
minutes, and the runs above 5% are left out. [Performance](lane-path-figures.md#under-attack) has the final table.

## What was kept

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| `slow_leader`: 70 ms at every change of victim | Relays started at a block age that includes four times the noise, which the stall never reached | A missing prepare of a needed voter starts them too | p99 354, 19 events | 274, 2 events |
| `complaint_abuse`: one entry at 1.47 | Inferred, since that is the certified path's latency: `f` false reports and one delay at one honest member | So few reports must last 3 s | Simulated, n = 4: 494 | 215 |
| Blocks before a view change were 220 ms late | Their commit votes arrived after the receiver had dropped the view's table | The previous view's table still forms certificates | 4 late blocks | 3 |
| One iteration of the leader's loop took 96 to 186 ms | Backup pushes to 13 reconnected members, or of 13 new heavy lanes, each with its own parity | None to late voters; one frame per batch; a shared budget | The leader was suspected as silent | Longest iteration 27 at the filler's onset |
| Floods within quota | Members that withheld their votes still had 400 frames a second | Less credit outside the newest certificate | 13.0 million adverts/s over all links | 6.7 million; p99 not measured by itself |
| `filler`: commits waited 100 to 300 ms for data | The fillers overran their own uplinks, and the leader proposed up to 1.4 MB that 14 voters held | Heavy lanes take the certified path; only voters' adverts count | First stage: p50 340 to 470 | 299 to 315 |
| 4,500 requests a second from victims | One fetch per round trip and lane | Wait 1.5 round trips for more batches | 4,500 | 2,700; p99 unchanged |
| Each fetch was followed by a request for its last batch | Until the next tick, a reached target looked like a request for a fork | Targets say whether they are forks | 2,400 requests a second | 1,700 |
| `withholding`: every block δ late for seconds | A deferral outlived its reason; once behind, the victim fetched only what each block named | End the deferral; fetch beyond the named tips | p99 326 and 332 | 283 |

Kept without a measurement of their own:

- A lane caches its head, because comparing adverts with it was 4% of a flooded replica's loop. All-honest CPU did not change measurably.
- Prompt adverts no longer cause a scan of all standing requests in every iteration, and a late voter's batch shares a packet with a vote.
- Blamed members rank last as holders, and one victim's report starts backup pushes. The stage with invalid signatures still has about 900 requests a second.
- The leader counts itself as a holder when it decides whether most members lack a batch.
- An adversary's own statuses stop at its frame credit, so that a flood within quota is not removed for the lower rate.

**Wrong guess.** The filler's miss had been put down to the machine alone. Much of it is the protocol, and [some still was](#filler-with-loss-not-solved). The machine adds to it: syncs take
4 to 6 ms instead of 1 to 2, and 12% of all CPU time goes to the first use of page-cache pages.

## What failed

| Attempt | Result |
|---|---|
| Read the leader's socket at once, and publish a synced vote before the next read pass (`90ef441`) | The slowest proposal came 2 ms earlier, but p50 was 249 against 248 all honest, and 259, 261, 264 against 259, 256, 259 with `f` silent and loss. One of its three runs had a view change that was not traced. Reverted |
| Drop log pages from the cache 8 MiB behind the end (`d20ef31`) | CPU pressure under filler fell from 27 to 18%. But cold reads by 40 replicas stalled syncs for up to 2 s, and a host whose cache is full gains nothing. Reverted |
| Short scheduler slices for the writer and the loop, toggled every 1.5 s | About 10% shorter blocks in two runs, both with 20% steal time. Not built |

Not built:

- **A lease that takes the sync off prepare votes.** A prepare also promises that the batches are synced, and the leader's own batch arrives with its proposal.
- **Less capacity for the lanes of members that do not vote.** It would pass `filler.toml`, but a filler evades it by voting late.
- **Charging frame credit per advert.** Adverts were an eighth of a flooded replica's CPU, and empty statuses would cost the rest.

The emulator now queues packets per link and ticks every 300 µs instead of 150. It used 2.9 cores before; its share of the gains was not measured.

## The independent attempt

A second model attacked the new rules in the simulator. It found no safety fault, and these:

| Finding | Change | Before | After |
|---|---|---|---|
| New: after a partition of 600 ms, one member without adverts kept four honest lanes of 2 MB/s heavy, since the wait itself adds unordered bytes | Count only the bytes that a lane's rate explains | 55% saved, p99 9.2 s | All, 255 ms |
| Old: the same collapse at 1% loss. One wait ran at a time, so a certified lane moved 1 MB/s | Waits overlap | 58% saved, 7.9 s | All at 430 ms for 20 s, then 90% at 1.8 s |
| Old: colluders report a lane to the leader alone, and voters take its wait for an omission | After one such view change, every lane has the long timeout | 3 view changes, until a colluder led | 1 |
| New: honest members used up to 128 of 146 frames a second toward the leader | 100 more where prompt adverts go | | |

The second is only partly fixed: those lanes stay on streams without parity. It, and the shared push budget that colluders can spend, are in the threat model.
Letting the leader announce its certified lanes was rejected, because a censoring leader would always claim the long timeout.

## Filler with loss: not solved

Its first run at n = 40 collapsed with the machine 62% busy. Voters wait seconds for data, and send 1,400 to 5,000 requests a second. Shortened to 35 s:

| Build | p50 | p99 |
|---|---|---|
| `4a78cb9` | 1,679 | 6,619 |
| `37c8ab6` | 1,909 | 7,340 |
| The same, waiting up to 12 round trips for a needed voter, without overlap (dropped) | 1,909 | 7,799 |

The longer wait was a wrong guess. The trace shows the leader proposing about 2 MB a second from lanes that it treats as optimistic, before all voters hold them.
They rarely count as heavy, since stalls lower the rate by which they are judged. Above 6 MB/s the honest lanes can lose their parity too.
Next to try: on lossy links, propose at once only what could have had parity, and give a lane that stalls a backoff. [Repair overload](repair-overload.md) has the outcome.

## All other runs

`4a78cb9` and `a31f172` alternately on a second machine, n = 40, p99 in ms. Each commit ran behind its own emulator. Runs with * were invalid, with up to 27% steal time.

| Run, with 1% loss unless stated | Before | After |
|---|---|---|
| All honest | 315, 279, 279 | 276, 283, 287 |
| `advert_flood` | 362, 385, 383 | 334, 326, 348 |
| `withholding` | 338, 1,229*, 360* | 297, 301, 375* |
| `partial_adverts` | 344*, 1,376*, 346* | 299, 467*, 354* |
| `hostile_lanes` | 367, 322, 385* | 311, 627*, 385* |
| `equivocation` | 358, 299, 358* | 305, 393*, 328* |
| `slow_leader`, no loss | 324, 309, 360* | 274, 287, 295 |

Replaced in the published table, at `a31f172` without loss: `withholding` 326, `partial_adverts` 299, `hostile_lanes` 285, `slow_leader` 324* and `filler` 2,073*; all honest with loss, 297*.

The other stages, at `35ba383` with 1% loss. A run of 24 s weights the onset 2.7 times, so one view change decides its p99.

| Scenario | p99 from stage 1 on |
|---|---|
| `hostile_lanes` | 360, 332, 342*, 369* |
| `withholding` | 307, 463*, 432*, 299 |
| `slow_leader` | 328, 532, 496, 498, 326 |

A run without a baseline is judged against its own first 3 s. Against those, five local runs of attacks other than `filler` had a throughput ratio of 0.94 to 0.95 at one entry replica,
while the group saved all that it was offered.
