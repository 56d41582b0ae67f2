# Monitoring the leader on the coded data path

This is the first design. [leader-allowances.md](leader-allowances.md) and [recoded-slices.md](recoded-slices.md) continue it.

## Problem

All batches now pass through the leader, so a hostile leader can delay, censor or starve members, and an honest one can be
accused of each. Figures are simulated p99 ratios at `n = 13`, for the group and the worst entry replica, one seed each.

## Options

| Option | Result | Kept |
|---|---|---|
| Disputes: one owner's accusation moves the leader, from a budget per member | `false_accusers` cost an entry 1.66. A false dispute returned leadership to a censoring colluder (8.7), and colluders could spend the budget | No |
| Overdue batches: the owner shows its batch to all members, which relay it and time the leader themselves | Suspicion needs `f + 1` members that saw the omission. `false_accusers` 1.01. Censoring 1.11 / 2.67, one episode of about 1 s | Yes |
| One overdue batch per interval | A censored lane got one batch per second for minutes | No; a chain of batches is ordered whole |
| Each member times its own lane against what the network explains, and accumulates the excess | Delaying leaders cost at most 1.14 / 1.15 | Yes |
| Resetting an accusation when the delay ends | A leader could stop briefly before each accusation counted. Found by reading | No; the time leaks away instead |
| Counting a member's own slowness against the leader | On one-core hosts, slow members accused honest leaders | No; the own host's delays are subtracted |

## What still misses

| Attack | Ratio | Cause | Next attempt |
|---|---|---|---|
| The leader denies `f` members proposals and slices | 1.54 / 1.65, for as long as it lasts | They fetch each body, which costs a round trip, and `f` accusers are no quorum | Holders push bodies to a member with a standing request |
| The leader's bodies decode to nothing | 5.4 / 5.7, one stall of 2 s | Only the progress timeout notices, and it includes twice the stretched interval | Count the age of an outstanding repair as turnaround |
| Censoring | 2.67 at the victim, once | The overdue path takes three round trips before suspicion | None known |

One honest leader was replaced, and one demoted, in runs on a machine with a load average of 70 on 32 cores.

## A starving leader got its victims demoted

On real processes, all four victims were demoted for `missing_votes` after 400 blocks, in each of three runs: every block was final
before they held it. The simulated sweeps reported only latency and had not shown it. The independent check found two siblings, a member that
rejoins and members that catch up after a partition. Votes are now not expected from a member that claims to lag or to suspect the
leader, and a replica that suspects the leader makes no statistical report about the others. A hostile member can avoid this demotion by making
such a claim; it could already do so by voting late.
