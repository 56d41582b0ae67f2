# Leader changes, epoch changes and block time

Figures are from `stockade-testbed simulate` unless marked real: 100 ms round trips (δ = 50 ms), 4,000 messages/s, 62 s,
one seed. A pair is the p99 in ms of the group and of its worst honest entry replica; all honest, it is 259 / 260, so the
limit is 311. Real runs shared the machine with builds, and the testbed marked each invalid for CPU pressure.

## Problem

`equivocation.toml` missed its ratio: 297 / 359 at n = 40, and 426 / 504 in a real run of 42 s. p99 excuses 620 ms of
messages. A trace showed where more than that went:

| Step | Time |
|---|---|
| The leader forks; the proof reaches every member | 3δ |
| Suspicions, leave votes, reports | 3δ, and up to 16 ms for the next tick |
| The new leader had been shown the fork, and fetches the prepared block | 2δ |
| Its first block | 3δ |
| Each of two epoch changes: an empty closing block, then 3δ | 200 ms between blocks with messages |

## The pauses

The first three rows were built together. Each gain is read from a separate second of the timeline, or from the trace.

| Change | Gain |
|---|---|
| The closing block carries a cut | The worst second of an epoch change: 412 to 371 ms. Nothing needed the block to be empty |
| A proof causes a leave vote at once | δ and the tick |
| Reports and the view start bring the prepared blocks to a member that did not prepare them | 2δ. With the row above, the worst second of the view change: 651 to 480 ms |
| Suspicions of silence are sent δ early, and count only once the receiver's own timeout has passed | Real, n = 13: the gap after a kill is 360 ms, twice; it was 420 ms. A pause of the leader has to be as long as before to end its view |
| View-change frames get a copy with parity on lossy links | Not measured by itself. With `f` silent, a view at n = 40 needs about 160 packets on streams, so at 1% loss most view changes waited for a retransmission |

`equivocation` at n = 13 went from 293 / 320 to 273 / 282, and is 274 / 287 with 1% loss. Real, n = 40: 303 / 354, where
the 5 s intervals without a change have a p99 of 276 to 319.

Not built:

| Option | Why not |
|---|---|
| Propose the next epoch's first block before the closing block is final | It would save another 60 ms. The leader would sign in two epochs at once, which changes the signing state, the detection of stale disks and the model |
| Defer removals by 20 to 30 s | Colluders choose when they are convicted, so they still get one epoch change per 30 s. It would only fit this scenario's times, and a disconnected member costs crash tolerance meanwhile |
| Report together with the leave vote | The member must then stop voting. Colluders can draw a single leave vote, which would exclude an honest member from the view |
| Leave at once on a silence timeout | Leave votes are irrevocable, so isolated timeouts would add up to a view change |

No voting rule changed, so the model did not. It never had cuts, and it lets any member enter any view.

## Successors

**Colluders could name the successor.** The trace of `complaint_abuse` showed views being entered that no honest member
had suggested. The leave vote named the `q`-th highest suggestion, and the first `q` to arrive include the colluders'. So
the step of `f` entries held only against the testbed's colluders, which suggest nothing. The vote now names the
`f + 1`-th highest of a quorum, and a replica waits up to a round trip before it enters a lower view than `f + 1` voted for.

**Slack.** Failed leaders were the only evidence of a slow group, and colluders can supply `f` of them. Growing the slack
only after `f + 1` had been tried [before](attacks.md#honest-members-that-were-punished), and cost 10 to 14 view changes
on a starved host. It now grows as before, but until the `f + 1`-th failure only up to eight times the measured noise and
queueing, less 40 ms. That is zero on a healthy group.

Real, 40 honest members on five cores for 20 s: 6 view changes, at a p99 of 3 to 5 s. The old version did not finish that
run, so the cost of the cap there is not known. On eight regions with 1% loss (n = 13), with and without `f` silent, the
view stayed 0.

**Turns.** Colluders at every `f`-th entry still lead in turn. With four of 13 that delay proposals by 600 ms, ordering
is disturbed for 4 s, and that minute's p99 is 1,712 / 1,852: a miss. The order was not randomized:

- The only common random values are block digests, which the hostile leader chooses.
- A random first step would make one third of all first successors hostile, where adjacent colluders now get no second
  turn.

What was built prevents repetition through false disputes: if the successor of a disputed leader fails, that leader
returns.

## Slow commits

With four members, one of them draining, a leader that sent its own batches 400 ms late lasted until complaints
about its lane demoted it, which it could have avoided. The first version of the test therefore passed without the fix.
Judging by
the age of blocks would work for every member, but in an overloaded honest group that age is high too, which is why the
excuse exists. Instead a member that measures nothing joins `f + 1` that measure slow commits. Members that do measure
still never join, because `f` colluders and one distant member could then replace every leader.

The allowance itself is unchanged, and about 75 ms above a normal commit. A leader that stays within it, by sending its
own batches late or by appearing distant, is not replaced and could exceed the ratio. No scenario measures that. At 10
messages/s, where few batches are sampled, own batches that were 150 ms late did not end the view in 7 s.

## Block time

| Option | Outcome |
|---|---|
| A tighter bound against the voter's own clock | An honest leader with an offset of 5 s would be replaced |
| Suspect a leader that is ahead | The jump is final by then, and block time cannot go back |
| The leader stamps the median of the clocks | Colluders move the median within the honest clocks, and with a wide spread they could make every leader fail |
| The leader clamps its own clock to the clocks' range without `f` at each end; voters allow 1 s more (chosen) | A leader with a typical clock is always accepted, and a wrong clock of up to 15 s no longer reaches the log |

A lead never shrank under load, since each timestamp had to exceed its parent's by the whole interval. The least step is
now 15/16 of it. The same fault had a mirror image: a leader could hold time 15 s back, and complaints more than 10 s
ahead of block time are ignored. That is now a ground for suspicion.

## A leader that is 35 ms late

It cost 50 ms, not 35. Entry replicas took the late proposals for missed blocks and widened their margin, and their
estimate of the cadence crept after the delay. n = 13, 1% loss:

| Version | p99 |
|---|---|
| Before | 316 / 321 |
| A miss is judged by the proposal's timestamp; the estimate creeps at a fifth of the rate | 322 / 325: twice the misses, then a saturated margin and a view change |
| Also no decrease of the margin while proposals are late | 322 / 324, and 296 / 297 without loss |
| The estimate follows only punctual proposals and changed routes | 305 / 307: the second copy of each proposal on a lossy link restarted the estimate |
| Also ignore that copy | 297 / 299, without a view change |

That needed truthful timestamps: the leader now stamps the nominal time of the block, where a late wake-up used to stay in
all later timestamps.

The worst delays are now those just above the tolerated one: 45 ms gives 305 / 306, and 60 ms gives 304 / 312. A rule on
the lateness of proposals against their timestamps would replace these leaders sooner. It was left out because a leader
evades it by stamping late, and an honest one would trip it after a route change.

A wrong guess: the p99 of 280 ms after such a view change was put down to the colluders' missing votes. The new leader had
clients. On lossy links it delays its own lane by δ, and sealed at block time, so each batch waited 30 ms more for the
second next block. Sealing earlier takes those seconds to about 260 ms, and applies to honest groups too.

## Stages of the two scenarios

From three commits. No cell exceeds the limit of 311.

| Attack | n = 13 | n = 13, 1% loss | n = 40 | n = 40, 1% loss |
|---|---|---|---|---|
| `slow_leader` 0: one rotating voter | 262 / 263 | 264 / 266 | not run | 279 / 288 |
| 1: 35 ms late | 297 / 297 | 297 / 299 | 297 / 298 | 301 / 304 |
| 2: 600 ms late | 272 / 285 | 289 / 293 | not run | 292 / 297 |
| 3: silent | 265 / 271 | 284 / 287 | not run | 283 / 294 |
| 4: censoring | 271 / 279 | 274 / 288 | not run | 277 / 287 |
| 5: starving | 291 / 292 | 282 / 288 | 292 / 293 | 294 / 299 |
| `complaint_abuse`; at n = 40, 62 s without its faults | 262 / 263 | 278 / 280 | 263 / 272 | 276 / 287 |
| `equivocation` | 273 / 282 | 274 / 287 | not run | 280 / 301 |

**`complaint_abuse` at n = 40 first gave 321 / 388** with loss: one second in ten had a p99 of 460 ms. That is the period at
which a demotion is renewed. Each member then filed 13 complaints within 200 ms, each charged 16 KiB, which exceeds both a
lane's optimistic window and the group's burst of capacity; which of the two caused the delay was not separated. Records
are now 100 ms apart, and those seconds are normal.

Real runs at n = 40, before that fix, with 78 to 83% of the cores busy. The reference is the time before the attack:

| Run | p99 | Reference |
|---|---|---|
| `slow_leader` 4 | 346 / 354 | 287 / 295 |
| `slow_leader` 1, 35 s | 360 / 373 | 326 / 332 |
| `complaint_abuse`, 62 s without its faults | 700 / 991 | 344 / 369 |
| `complaint_abuse`, 1% loss | 770 / 823 | 457 / 553 |

The last two miss by far more than the simulator explains, and were not repeated on an idle machine. The colluders claim a
false height, so they get no votes, and the busiest link carried 4 MB/s instead of 0.6. A likely cause is that they follow
the log by history requests, on cores that they share with the honest members.

During the scenario's faults the victim is an `f + 1`-th faulty member, so the group waits, and changes its view about
ten times.

## The gap after a crash

With 40 members on an idle machine, receipts paused for 410 ms after the leader was killed, in one run. The simulator shows 370 ms with seven members:

| Part | ms |
|---|---|
| The silence timeout, with the hosts' delays | 180 |
| Leave votes and reports | 110 |
| The first block: three hops | 160 |
| Less the two hops in which the old leader's last block still becomes final | −100 |
| The leader's last status follows its last proposal | 0 to 40 |

The rounds have no idle wait left, so 300 ms needs one round less and a shorter timeout. None of these was built:

| Option | Gain | Why not |
|---|---|---|
| A timeout of 120 ms | 50 ms | One-core hosts pause for longer, and each needless change may reach a hostile leader |
| Enter the view on `q` suspicions, and let every member that suspected early follow | 50 ms | Beside `f` liars it equals that shorter timeout |
| The new leader proposes without reports, and a member prepares if the anchor ranks at least as high as its own certificate | 50 ms | It is safe, since `q` prepares then are the reports. But a wrong anchor cannot be replaced within the view, and a leader that is still proposing causes wrong anchors. It would thus help only after a crash |
