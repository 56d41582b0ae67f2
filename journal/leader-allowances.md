# What a leader is timed for, and what it is allowed

This continues [leader-monitoring.md](leader-monitoring.md). Unless marked real, a pair is the simulated p99 ratio of the group and of its worst entry
replica: `n = 13`, 100 ms round trips, 1,200 messages/s, 62 s, one seed. Real runs shared a machine with builds, and most exceeded a validity limit.

## Problem

The monitor erred in both directions. Four honest members on 300 Mbit/s with six large messages a second changed their view 14 times in 45 s, because
every repair counted as the leader's delay. A hostile leader, in turn, could excuse itself: slow commits counted as congestion, under which no loaded lane measured.

## Result

| Scenario | Before | After |
|---|---|---|
| No body decodes | 5.33 / 5.66 | 1.11 / 1.13. Real, one run: 1.12 / **1.43** |
| Every proposal 35 ms late | 1.14 / 1.15 | The same, and the leader stays |
| 40, 45, 50 and 60 ms late | Not run | Replaced: 1.15, 1.17, 1.19 and **1.21** |
| 600 ms late | 1.08 / 1.11 | 1.08 / 1.10 |
| Censoring | 1.12 / 2.59 | 1.11 / **2.33** |
| `false_accusers`, `nonvoting_neighbors`, `low_loss` | View 0 | View 0 |
| `flooders_in_turn`, against the control | 1.43 | **1.22** |
| `holdout_continental`, against the control | 1.14 | **1.12**, not traced |
| `holdout_global`, against the control | Not run | 1.00 |
| Four members on 300 Mbit/s, real: view changes | 14 | **1, 3 and 3**; with a capacity that fits the link 0, 0 and **1** (at 95% CPU pressure) |
| Counted tuning constants of these rules | 50 | 28 |

## Where the timing ends

| Option | Outcome |
|---|---|
| Own batches until final; a waiting lane does not measure | A leader that delayed slices by 230 ms was never replaced |
| Every block until final | Fixed that, and made joining by members that cannot measure unnecessary. But on one-core hosts it replaced honest leaders in three of six groups |
| Every block until it is held and prepared (chosen) | Traces showed bodies arriving 90 to 130 ms after their proposals while certificates waited 550 to 1,100 ms for the slowest voter, which no leader can cure |

The wrong guess was that the hosts' stated delays would cover a slow voter. They are those of the `f + 1`-th slowest member, and without `f` votes a certificate
needs the slowest. The price of the choice: a leader that starves `f` members while its colluders abstain now stays, at **1.46 / 1.68**. It used to be replaced after an episode
that cost 2.10 / 2.27. Counting non-voters as accusers was not built, since colluders evade it by voting late.

A block that is not held or not prepared counts from its proposal, while it is still lacking. That alone ended the 2 s stall.

## Load

No member knows the others' bandwidth, so a leader is allowed the queue that its recent blocks would build on a link of 5.3 MB/s, up to 500 ms per hop.

| Option | View changes of the four members, real | A hostile leader with one 2 MB message a second |
|---|---|---|
| Allow that queue | 1 | Stays with 700 ms of delay: p99 1,281 ms |
| Allow it up to four times the queueing that statuses measure (chosen) | 0 to 4 in 11 runs | Stays with 100 ms: p99 376 ms |
| Also allow a repair time of twice the queue plus 500 ms once that is confirmed | 0, 0 and 0 | Not measured. By the formula it gains up to 1.5 s wherever hosts add 10 ms |

The remaining view changes have one cause. With the default capacity on such a link, a burst overflows the queue, and the lost body is requested whole. Repairs of
2 MiB took 0.7 to 1.7 s. From a member, that looks exactly like a leader that withholds under cover of its own load. The third option trades one for the other, and was
measured after the build for the large run was fixed. Repairing single symbols would remove the cause. In all of these runs but one, part of the load was refused.

A leader that claimed a spent budget could order only overdue chains (p99 5 s). A waiting lane is now owed the rate that it had before.

## Distance

A distant leader cannot be told from one that pretends to be, and the same holds for distant voters and relays. Honest leaders were given priority.

- The first leader keeps the lowest round trip that was ever measured to it. With only the limit of 5/4 of the quorum's round trip, 3 of 140 random geographies replaced it without an attack.
- The allowance follows the relays whose slices restored recent bodies, up to 500 ms more. Without that, nearby colluders that withheld slices drove one group to view 8.
  With it, a colluder that seems 500 ms away buys a hostile leader 400 ms.
- Successors must state a round trip within 5/4 of the median, so a view change does not move leadership to a distant member.

So the bound within promise 2 holds only for a leader that acts alone under a light load: 35 ms. [The threat model](../docs/threat-model.md#what-a-hostile-leader-can-do) lists the rest.

## Censoring

The episode is about 660 ms, and p99 excuses 530 ms: 230 ms until the owner shows its batch, a hop, 170 ms for the witnesses, and three hops for the view change.
Simulated clients then retry a busy reply after a second; a real run before the second change had 1.37 / 1.50.

| Change | Victim |
|---|---|
| Only a later proposal shows an omission, so the witnesses need no margin for a pause | 2.59, unchanged |
| The owner shows its batch 50 ms sooner | 2.28 to 2.33 |
| Relay a first chain without spreading it | Not built: one hostile owner could send the leader `n` full batches at once |

A leader that orders only overdue chains held a light lane at 800 ms per message, which failed 34 of 100,000 random seeds. The time between an owner's chains is now in proportion to their size, and at
least 200 ms. Such a lane waits 250 ms at round trips of 20 ms, and up to 550 ms at 100 ms. Those seeds and 4,000 new ones pass, and `hostile_lanes` stages 2 to 4 cost what they did.

**A leader can still omit the large messages of `f` members.** Showing one to all members costs `n` times 2 MiB, and handing it to another member's lane would let a hostile owner
pass off its messages as that member's. Neither was built. Clients must turn to another entry replica.

## Flooders

The ratio to the control was not due to the quorum: in that geography a certificate needs a distant member with or without the flooders. It is the pause of an epoch change, about 170 ms, in a short window.
The second removal used to wait 30 s for the limit on automatic epochs, and now does not. The pauses remain.

## Reports

- A replaced leader is no longer reported for `slow_leading`. It is skipped for five minutes anyway, and the report demoted honest ones.
- Of three excuses for missing votes, only lag remains. A member that a certificate overtakes prepares the certified block, and that counts as a vote. A late *commit* vote was rejected, because the signing state would not cover it and
  the next start would take the disk for stale.
- Nobody is reported for stalled responses or lacking symbols while the load may fill the links. A filler can therefore shield its colluders from demotion.

`crates/stockade-simulator/mutations/leaders.sh` disables each rule in turn. Three of the first 52 mutations survived, and got tests.
