# Attacks and the defences that they forced

All figures are from the simulator (`stockade-testbed simulate`) unless marked real: 100 ms round trips, 4,000
messages/s, one seed, no processing time. A pair is the p99 ratio of the group and of its worst honest entry replica.
The limit of 1.20 is about 50 ms, which is one one-way delay (δ). In a 62 s run, p99 excuses 600 ms of messages, which
is one view change and not two.

## How the adversaries are built

A strategy rewrites the frames of a real replica and has no I/O, so one implementation serves processes and the
simulator. The alternative, a hook in the replica, would have put hostile code into the server. The price is that the
inner replica still files complaints. Colluders therefore behave correctly toward each other and never see the votes
that would convict one of them.

Three things made early runs look better than they were:

- `time_scale` does not scale `warmup_s`. At 0.3 the attack began inside the warm-up, and a censoring leader showed 1.02
  because its replacement was not measured. The results below that say "19 s" have this flaw and show only what
  persists after the onset.
- `withholding` never took place in its first scenario: `partial_adverts` swallowed the requests, and in later stages
  the fetcher no longer asked holders that had failed. One flag per member would have passed that run. The result is now
  per strategy.
- The baseline with 1% loss is 278 ms if the leader has clients and 259 ms if it has none, because a leader delays its
  own lane on lossy links. Scenarios in which hostile members lead have the lower, harder baseline.

## A lane that skips voters

A voter learns from the proposal that it lacks a batch and fetches it: 2δ. Thirteen colluders each have a first
offence, so moving a lane to the certified path comes too late.

| Option | Result |
|---|---|
| Certified path for all lanes under attack | Not built: it costs every lane δ plus the advert delay, more than the limit |
| The leader forwards every batch | Not built: 39 times the group's load on one uplink |
| The leader pushes a batch that a member has not advertised δ later, then that lane's next batches at once | Built. n = 40, one colluder per second, 25 s, 25 ms blocks: 1.55 / 1.94 before, 1.05 / 1.05 after |

The same change made fixed victims worse (n = 13, 19 s: 1.07 / 1.14 to 1.18 / 1.19). A likely cause: victims that the
leader had supplied looked like holders and were chosen as each other's relays, and every hop adds δ. At n = 40 this gave
a p50 of 271 ms against 238 ms. Choosing relays among the earliest advertisers, replacing those that deliver after the
proposal, and reporting a lane that skipped a whole second brought that p50 to 242 ms. At n = 13 with 1% loss it took the
worst stage from 1.13 / 1.20 to 1.02 / 1.01. Keeping relays for as long as the owner skips was expected to remove the rest
at n = 40, and gained nothing measurable (p99 314 ms to 313 ms).

The push has a budget per lane and receiver, so that colluders cannot spend an honest pair's. A colluder can spend its
own lane's budget; the next section covers that.

**Large messages.** A 2 MiB message was proposed 300 ms after a quorum held it, before the skipped members had fetched it
from stalling holders: 1.79 / 2.22 at n = 13 with 1% loss. Waiting one more round trip per 256 KiB gave 1.01 / 1.01. The
wait applies only while a responsive member lacks the message.

**One follower fed.** Waiting two round trips instead of half of one on the certified path: 1.17 / 1.21 to 1.11 / 1.17
(n = 13, 1% loss).

**Altered signatures.** A batch digest does not cover the signature, so a holder could make an honest lane look forged.
A bad signature now counts against the owner only above the highest fetched sequence. No ratio changed (1.02 before).

## Lanes that exceed the repair budgets

The first runs at n = 40 with 1% loss, and the new stages of `hostile_lanes.toml`, found the cases below. The runs last 12 to
22 s with the attack from 5 s, because the machine was shared. The tables therefore give the p99 of single seconds in ms,
at 1% loss. Without an attack that was about 268 at n = 40 and 277 at n = 13.

| Attack | Cause | Change | n | Before | After |
|---|---|---|---|---|---|
| A burst of 1.8 MB for the leader only, one colluder every 2 s | The leader proposed it, and every voter fetched it from the leader | The optimistic window | 40 | 458 to 499 in most seconds | at most 282 |
| Every batch 80 ms late | Each vote waited about 25 ms, inside the 32 ms threshold, for good | Delays above 12 ms count once they take a tenth of the time | 40 | 293 to 333 throughout | 321 and 293, then 267 to 276 |
| One follower fed | Voters asked stalling advertisers, and the leader's two round trips ran out | See below | 13 | 313 and 336 at the onset | at most 288 |
| Dispersal without `c - 1` victims, or with other shards for them | The others restore a batch after 2δ, so their relays and adverts reach a victim after 3δ. `f` reports move no lane | The rule for needed voters | 13 | 323 to 367 for 3 to 4 s | 368 in one second, then about 280 |
| 13 lanes with 2 MiB a second each | Not a fetch problem: at capacity the busiest honest lane's 20 kB batch exceeded its guarantee of 16 kB, an equal split | The guarantee is the max-min level | 40 | 953 and 1,269 | at most 288 |

The "before" of the first, third and fourth rows already has some of the other changes, so each row shows its own change.

**The optimistic window.** Three designs were considered.

| Design | Result |
|---|---|
| Propose a tip only while a quorum advertises it or has backup-push budget left | Not built. One lost batch starts 400 ms of eager pushes, which empty a busy honest lane's budget |
| Propose the first 128 KiB of a burst, and the next 128 KiB once a quorum has those | The "before" above. Each slice was a new offence, and the second had no push budget left |
| 64 KiB plus the lane's recent rate; a lane beyond it waits entirely; the wait for further members grows with the bytes | Kept |

The rate counts bytes that a quorum advertises, not ordered bytes. Otherwise a censoring leader would shrink its victim's
window, and the victim would excuse the delay. The cost is a slow start: an honest lane that jumps from idle to 1.35 MB/s
had a p50 of 371 ms in its first second against 327 ms (n = 10, 1% loss), and about three 30 kB messages at once on an idle lane
wait for adverts.

**One follower fed.** The leader no longer proposes at once what it had to fetch. A member defers the fetch of a certified lane
that skips it by up to 1 s, a different time at each member, and asks two holders once a quorum advertises the tip. At n = 40
the follower then sent 27 MB/s instead of 41. The deferral alone made the onset worse at n = 13 (295 ms to 336 ms), since
more data was left for the leader's two round trips. The leader now waits three more while a voter that the quorum needs lacks the tip.

**Needed voters.** `f` victims of a hostile lane look exactly like `f` liars about an honest one. The difference is whether
their votes are needed: liars leave a quorum of timely voters without complaint. A lane therefore takes the certified path when
its victims and the members without timely votes exceed `f`. Three guards keep honest lanes out of it while `f` members are
silent: a report needs five delays within about a second; it has its own field, since one delay suffices for `late_lanes`; and
the penalty applies only while the count still exceeds `f`, so liars gain nothing lasting from an honest member's restart.
Having the leader push beyond the pair's budget was rejected: any fixed budget only sets the rate that the attacker picks.

**Relays** had 200 kB/s per requester, less than one hostile lane. They now share the requester's repair quota, which lowers the sum
of the two quotas. Lanes on the certified path get no relays. Neither was measured by itself.

**CPU decides the real ratio at n = 40.** With 40 processes on 26 busy cores, `partial_adverts` raised the packets per replica from 4,100
to 6,800 a second (9,300 with one follower fed), and the p50 followed the CPU. The profile was flat. Prompt adverts now go only to the
leader, over lossy links, and to members that report a late lane: 5,000 packets a second (5,800 with `c - 1` victims, 5,400 with one follower
fed). Both runs were invalid for CPU pressure (p99 ratios of 1.44 and 1.45, without LTO), so they show the packets and nothing else.
At n = 22 with 1% loss, where the machine had room, all six stages in 44 s gave a p99 of 293 ms, against 276 to 284 ms before the attack.

Whole runs from several commits, as the p99 of the group / of the worst entry replica in ms, each with the onset. The all-honest p99 is about
260 ms, and was 269 / 283 ms at n = 40 with 1% loss in [lane designs](lane-designs.md). The baselines were not run again.

| Scenario | n | Loss | Duration | p99 |
|---|---|---|---|---|
| `partial_adverts`, all stages | 40 | 1% | 62 s | 291 / 312 |
| `partial_adverts`, all stages | 40 | 0 | 62 s | 295 / 300 |
| `partial_adverts`, all stages | 13 | 0; 1% | 62 s | 275 / 281; 275 / 283 |
| `partial_adverts`, one follower fed | 40 | 1% | 20 s | 288 / 329 |
| `withholding`, stages 0 to 4 | 40 | 1% | 12 to 14 s | 279 / 291; 285 / 302; 269 / 292; 270 / 286; 277 / 309 |
| `withholding`, stage 0 | 40 | 0 | 14 s | 277 / 317 |
| `withholding`, stages 0 to 4, at most | 13 | 1% | 16 s | 282 / 291 |
| `hostile_lanes`, stages 0 to 4 | 40 | 1% | 12 s | 276 / 288; 292 / 303; 307 / 332; 346 / 365; 319 / 340 |

A short run weights its onset up to six times as much as a run of 62 s. In stages 3 and 4 of `hostile_lanes` the onset is the slow part.

What remains:

- The whole of `partial_adverts` at n = 40 is still 1.13 / 1.15, hardly below the earlier 1.15 / 1.16. About 25 seconds each have an offence of
  35 ms: 13 first ones in turn, and more when the first penalties expire. Keeping the lanes of members that do not vote on the certified
  path would remove them from this scenario, but not from an attacker that votes to the leader, so it was not built.
- With one follower fed at n = 40, one second has a p99 of about 370 ms, when the complaints are filed. No member's delivery lags then; the cause is not known.
- A delay of 64 ms to everybody stays near the new threshold. At n = 40 it costs 7 ms of p50, and single seconds reach 319 ms.
- Each colluder's first offence still costs up to δ for a few blocks, and five blocks under the rule for needed voters. Colluders that
  take turns with partial dispersal were not run.
- Colluders that send timely votes to the leader only would defeat the rule for needed voters. No strategy does that.

## A hostile leader

These changes were measured together, but each row is the attack that one of them addresses. n = 13. "Before" is 19 s
with 25 ms blocks and "after" is 62 s with 40 ms blocks, so the rows show the direction and not an exact gain.

| Attack | Cause | Change | Before | After |
|---|---|---|---|---|
| Proposals 150 ms late for one rotating voter | The voter fetched them, 3δ late | Three voters relay proposals once any block stalls | 1.38 / 1.36 | 1.01 / 1.01 |
| Every proposal 600 ms late | Four colluders led in turn; only the oldest outstanding batch counted | Start the search `f` entries later; sum the excess of all outstanding batches | 6.50 / 6.53 | 1.03 / 1.06 |
| Censoring `f` lanes | 1.3 s omission timeout, four times | 430 ms unless the rules let the lane wait; join an accuser at once if its lane is visibly overdue | 7.10 / 7.11 | 1.04 / 1.08 |
| Starving `f` members | Each proposal was fetched | Relays | 3.25 / 3.50 | 1.13 / 1.13 |
| Two chains | Neither reached a quorum, so the proof could not be ordered; four leaders waited for the progress timeout | Answer a conflicting prepare with the leader's signature; a locally convicted leader is unfit | 21.5 / 21.1 | 1.02 / 1.08 |
| Every proposal 35 ms late | Within the slack; just-in-time batches then miss their block | Slack of 8 ms instead of 30 | 1.27 / 1.25 (18 ms slack, 40 ms blocks) | 1.18 / 1.18 |

What failed on the way:

- Relays alone left the starving leader at 2.92. Every fetch replaced all relays, including the ones that worked, and the
  proposals made during the handover were never relayed, which caused the next fetch. Prompt relays are now kept, and a new
  relay sends its last four proposals.
- Preferring timely voters was meant to skip a silent leader's colluders. It did not: they vote until the leader goes
  silent. Two view changes gave 1.40 / 1.54. Starting `f` entries later after any silence on an open link gave 1.10 / 1.10
  (with 1% loss).
- The first step was `f + 1`. `f` is enough, since the failed leader is one of the run, and keeps a group of four in order.

The step defeats colluders that are adjacent in the leader order. Colluders placed `f` entries apart get one turn each,
and two turns in a minute miss the ratio. No deterministic order prevents that.

Disputes by up to `f` members now cause one handover per 90 s instead of 30 s, so that a window of a minute has at most
one, and one per 300 s if the accuser's lane is not visibly overdue.

## Honest members that were punished

- At 1% loss an honest leader was demoted about once a minute: two fetched batches of a lane within 60 s drew a
  complaint. A complaint now needs about three seconds in which the owner sent fewer than half of its batches.
- On real processes, victims counted more stalls against honest relays than against the colluders, and one complained. A
  relay cannot send what the owner withheld from it, so a failed standing request now only lowers its rank.
- A member that was paused twice stayed on the certified path for 160 s. The penalty now starts anew after an absence.
  A colluder can use that for one offence every 22 s.
- On a CPU-starved machine an all-honest group of 40 changed its view 10 to 14 times in 12 s and demoted 13 members,
  because the slack doubled only after `f + 1` slow leaders. It now grows from the second one, and a slow leader is reported
  only after its successor has led well for 3 s. The gain was not measured by itself. The cost: after two hostile
  leaders, a third may add 40 ms for 30 s.

## Results

The last measurement of each, from several commits. 62 s with the onset included, unless stated.

| Scenario | n | Loss | Group / worst entry | Sanction |
|---|---|---|---|---|
| `advert_flood` | 13 | 1% | 1.02 / 1.01 | removed |
| `withholding` | 13 | 1% | 1.01 / 1.01 | demoted |
| `partial_adverts`, all stages; each alone at most | 13 | 1% | 1.05 / 1.12; 1.12 / 1.11 | demoted, or none at `c - 1` victims |
| `slow_leader`, five of six stages, at most | 13 | 1% | 1.12 / 1.16 | none |
| `slow_leader`, stage 0 | 40 | 0 | 1.02 / 1.05 | none |
| `equivocation` | 13 | 0 | 1.07 / 1.14 | removed |
| `filler`, 28 s | 13 | 0 | 1.00 / 1.01 | none |
| `partial_adverts` on eight regions, 2,000/s; the control is 1.53 / 1.52 | 13 | 1% | 1.52 / 1.51 | demoted |

Misses:

| Scenario | n | Loss | Group / worst entry | Cause |
|---|---|---|---|---|
| `slow_leader`, 35 ms delay | 13 | 1% | 1.22 / 1.23 | The allowed turnaround includes a whole block interval, so the leader lasts about 9 s |
| `equivocation`, all three stages in one run | 13 | 1% | 1.16 / 1.31 | Not traced. An earlier commit gave 1.10 / 1.19, and at most 1.10 / 1.12 for each stage alone |
| `partial_adverts`, `c - 1` fixed victims, 25 s, 2,000/s | 40 | 0 | 1.21 / 1.22 | Not traced. The p50 is normal, and the short window weights the onset 2.5 times |
| `partial_adverts`, one follower fed, 25 s, 2,000/s | 40 | 0 | 1.51 / 1.63 | The fed member sends 41 MB/s, and the view changes. Repair has no replica-wide budget in the simulator, and is not charged to the lane's owner. Since fixed: see "Lanes that exceed the repair budgets" |
| `filler`, real, on a machine too busy for a valid run | 13 | 0 | 1.68 / 1.71, CPU 1.86 | Valid filler takes the configured capacity, and costs CPU and disk that the simulator omits |

On real processes at n = 13, flooders and equivocators were removed, and the victim of false complaints was not
sanctioned through a pause, a kill and a partition. In `hostile_entry` the honest entries kept their p99, but the clients
of hostile entries raised the p99 over all messages from 297 ms to 959 ms in a 25 s run.

## Real processes: every run that was replaced

These runs preceded the table that `7fe20d3` published. They shared the machine with builds, seed sweeps or up to five other
groups, and were invalid for CPU pressure unless noted. p99 in ms, of the group and of its worst entry replica.

| Run | Earlier results |
|---|---|
| n = 13, 1% loss, all honest | 428 / 442, and its leader was demoted |
| n = 13, `equivocation`; `hostile_lanes`; `complaint_abuse` with loss | 369 / 379; 432 / 449; 385 / 397 |
| n = 13, `filler` | 266 / 266, invalid for the same missing stage as the published run |
| n = 40, all honest | 301 / 303; 492 / 872, valid but beside a build |
| n = 40, `partial_adverts` | 815 / 889; 324 / 348, valid. The published cell is from an idle machine, and is worse |
| n = 40, `advert_flood`; `equivocation` | 328 / 336; 283 / 340. Both valid; the published cells are from an idle machine |
| n = 40, `hostile_lanes` | 2,933 / 3,162 beside another group of 40, and honest members were demoted |
| n = 40, 1% loss, all honest | 500 / 565 |
| n = 40, 1% loss, `advert_flood` | 2,245 / 2,359; 995 / 1,098 |
| n = 40, 1% loss, `partial_adverts` | 795 / 819; 672 / 688 |
| n = 40, 1% loss, `withholding`; `slow_leader` | 725 / 758; 709 / 774 |

The lesson is that the ratio at 40 members is mostly a function of spare CPU: the same binary and scenario gave 1.5 at 30% CPU pressure and 2.6 at 43%.
Three runs each on an idle machine compare `694fe1b` with `8097e58` at n = 40. `advert_flood` went from 2.66 (invalid) to 1.29 and `equivocation` from 1.19 to 1.09.
`partial_adverts` went from 1.32 to 1.40, with overlapping ranges, a fifth less CPU, and one or two view changes that the older commit did not have. The next section has their cause.

## Forty real members: tracing each slow block

**Method.** A temporary build logged, per block and replica, when the proposal arrived, each vote was signed and sent, each certificate
formed and the block became final, and also every request, every suspicion and the bytes per channel. The slowest replica's time per stage
then shows which step a slow second lost. Guessing from p99 timelines and from the simulator had found none of the causes below.

The machine's speed drifts with its neighbours: one binary and scenario took 0.25 and 0.37 core, with a p99 of 283 and 315 ms, 80 s apart. The
figures are therefore single runs that show whether an event is gone, and no more. All have 1% loss unless stated.

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| View changes while lanes feed one follower | Members defer such fetches by up to 1 s, which the omission timeout did not allow for | The timeout includes the deferral | 2 view changes, p99 340 | None, 322 |
| Onset of the request flood | 13 bursts of 4 MB were encoded at once; one loop iteration took 238 ms | One response is assured per member, and larger bursts share a budget | Worst second 717 | 412 |
| A burst for the leader only stalled all receipts | The members' fetches counted as the lane's rate, so its window grew until the leader proposed 1 MB that nobody held | Stalled bytes earn no window; request sizes follow the lane's batches; late voters are the last holders | Gap 310 to 540 | The leader waited for 25 or 26 holders |
| The same attack then got two honest leaders demoted | The only honest holder served 26 members, and its late responses counted as withholding | No such complaint about a timely voter during large fetches | 2 to 3 view changes, 401 to 430 | None, 324 |
| 13 lanes of 200 kB/s skip 13 members | Backup pushes hid the delay, so nobody reported the lanes, while the leader sent 28 MB/s | Victims report a lane that depends on repairs for 2.5 round trips | Worst second 481, and 1,012 with the rows above | 387 |
| First offence, without loss | Pushes began only after eight requests, and only for later batches | One request for a batch that most members lack starts them; a status says whether its sender's adverts are prompt | Worst second 381, 432, 516 | 319, 322, 326 |

The third row made the fourth and fifth worse before they were fixed, so the stages of `hostile_lanes` have to be rerun after any change to fetching.

**Vote repeats.** Each vote went in three statuses, and prompt adverts added more. Now a vote's packet is sent twice in one segmented send, only a
prepare is repeated later, and a lossy link alone gets no extra status for adverts. `withholding`, 12 s, alternating:

| Variant | Cores per replica | p99 | Simulator's p99 |
|---|---|---|---|
| Three statuses | 0.398, 0.403 | 342, 356 | 268 |
| Duplicated packet | 0.290, 0.394 | 285, 334 | 270 |
| The same, and adverts wait for votes (chosen) | 0.250, 0.367 | 283, 315 | 278 |

The gain is about a tenth of the CPU; the first pair of figures overstates it, because the machine was faster then. The simulator shows the price, up to 10 ms.
The emulator loses packets independently. Where losses come in bursts, both copies of a commit vote can be lost, and the next status repeats it within a block interval.

**Left as it is.** `advert_flood` still has two events that cost about 400 ms of the 600 ms that a minute's p99 excuses: the disputed handover and the epoch change of
the removal. Ignoring a dispute from members that the leader has blamed was rejected, since a hostile leader could blame its victims.

**`filler.toml`** began with empty messages, which used up the lanes' share of the deduplication table, so its next stage sent little or nothing. They now come last. A second model
found that this shortened the time with a full table from 43 s to 5 s, so the scenario lasts 100 s, with a window for each part.

**Replaced runs.** A first series without loss at `34b770c` was stopped to fix the first offence. Its p99 for the group and the worst entry were 297 / 301 all honest, 416 / 733 for
`advert_flood`, 322 / 326 for `withholding`, 455 / 518 for `partial_adverts` and 334 / 348 for `hostile_lanes`. The flood's stall of 280 ms at its onset did not
recur in seven short runs, so its cause is not known.

At `2869db4` with 13 members and 1% loss, five runs were invalid for 9 to 12% steal time and were repeated: all honest 285 / 291, `advert_flood` 293 / 295, `withholding` 293 / 297,
`partial_adverts` 291 / 293 and `complaint_abuse` 297 / 301. Shortened runs of the other stages of `hostile_lanes` at 40 members, all invalid, had 358 to 446 ms with the onset weighted fourfold.

**All changes together**, except the first offence: `7fe20d3` and `34b770c` alternately on an idle machine, 40 members, 1% loss, p99 in ms.

| Run | Before | After |
|---|---|---|
| All honest | 289, 287, 299 | 281, 285, 285 |
| `advert_flood` | 391, 397, 457 | 412, 385, 416 |
| `withholding` | 356, 373, 389 | 354, 340, 336 |
| `partial_adverts` | 399, 369, 354 | 330, 324, 330 |
| `hostile_lanes` | 856, 434, 475 | 344, 365, 350 |

The flood gained nothing overall, although its worst second is gone.
