# Fewer tuning constants in dissemination

**Problem.** The goal is at most 60 tuning constants for dissemination and leader monitoring together. `171778e` had 179 named
ones. At `9bb82fc` the estimate was 120, from the lines of the tuning modules. A script that also counts unnamed numbers
(`crates/stockade-gossip/count_tuning_constants.py`) found 159: 88 in the gossip crate, and 66 of those in the fetcher, where about seven
were array lengths and ranks. The fetcher had
been tuned for lane dissemination, where every batch of a hostile lane was a fetch. On the coded path an honest leader causes none.

**Counting.** The script's header has the rules. It does not count a factor of 2, since most are hops, lanes or ends of a link, but some are
choices; it prints their number. It leaves out block validity, the proposal budget, admission, the clock, recovery and accountability.
A derived value is free, so the count says how many numbers can be chosen, not how many rules exist. The mutation list has the rules.

## From 88 to 18

| Change | Numbers removed |
|---|---|
| Standing requests in the fetcher had no caller | The failure memory |
| One set of limits for all urgencies | Eleven limits became two |
| Sizes follow from one transfer rate, 20 MB/s: its bytes in 10 ms, and in the target queue of 150 ms | Thresholds for small, busy, overloaded, bulk and behind; the least, first and per-holder windows |
| A backoff doubles from 1 s to one bound, which also ends measurements and timers | Four levels, their decay, two lifetimes |
| A failed holder costs its backoff in the ranking, instead of getting large probes | Two probe budgets |
| The window is scaled by the target over the measured response time | Its steps |
| The width of a need is the square root of twice its failures | Its bound |
| Symbol sizes and the longest bodies follow from the frame limits and the Merkle path | Four sizes |
| Symbol credit is a bound that holds for every division into bodies | A margin of 5/4 |
| Frame credit already bounds requests | The charge per request |

A later rule for chunks on lossy links added a nineteenth. With leader monitoring and the replica's part, the total is 58.

Three derivations are conveniences more than laws: the round trip that is assumed before the first measurement is the target queue,
the median has one sample fewer than a holder has slots, and the longest unpaced burst is the first byte credit.

## State sync

`measure_bandwidth_shares` ([method](state-sync.md#experiment)), mean of three seeds, n = 40. A cell is *all honest / silent / serves four
requests and withholds one*. Each row adds to the one above.

| Version | 100 MB/s | 10 MB/s | 1 MB/s |
|---|---|---|---|
| `9bb82fc` | 0.98 / 0.95 / **0.71** | 0.97 / 0.98 / 0.96 | 0.71 / 0.85 / 0.71 |
| No large probes: a holder gets a needed chunk when its backoff ends | 0.98 / 0.90 / 0.72 | 0.99 / 0.86 / 0.98 | 0.76 / **0.35** / 0.75 |
| It gets one only once the proven holders would take longer than its backoff | 0.98 / 0.95 / 0.91 | 0.99 / 0.99 / 0.99 | 0.77 / 0.81 / 0.77 |
| First timers of 150 instead of 300 ms | 0.98 / 0.96 / 0.93 | 0.99 / 0.99 / 0.99 | 0.83 / 0.86 / 0.83 |
| With the three later rules for lossy links (`c371fda`) | 0.98 / 0.97 / 0.94 | 0.99 / 0.99 / 0.99 | 0.80 / 0.80 / 0.77 |

The 0.71 of `9bb82fc` had gone unnoticed; the same cell was 0.89 when it was first measured. At 10 and 100 MB/s every strategy now leaves at
least 0.92, at n = 4 too. At n = 4 and 100 MB/s the hostile cells lost up to 1.3 points. At 1 MB/s, 5 of 12 cells lost up to 5 points and the others gained up to 9.

## What failed

**Capping the timers of failed holders at 2 s.** The model test left a chunk waiting for three silent advertisers in turn, up to 20 s each,
while a fallback had it. The cap ended that, and collapsed a link of 200 kB/s: all holders are late there, so all were hedged, and
responses queued for 81 s. Exempting holders that deliver late changed nothing, since the collapse precedes the first such delivery.
A chunk that has been overdue now ranks failed advertisers like fallbacks, and the timers are unchanged.

## Attacks, before and after

Simulated at n = 13, the worst entry replica's p99 ratio. "After" has only the first version of this change.

| Scenario | Before | After |
|---|---|---|
| `withholding`, stages 0 to 4 | 1.01, 1.01, 1.08, 1.08, 1.01 | the same |
| `withholding_sync`, `hostile_slices`, `partial_adverts` | 1.05, 1.01, 1.01 | the same |
| `selective_leader`, stages 0 to 3 | 1.27, 1.37, 1.55, 1.27 | 1.14, 1.19, 1.28, 1.12 |
| Its repair requests in stage 0 | 4,545 | 5,452 |
| Withholders and 5% loss, so that blocks need repairs: p99 in ms of three seeds | 499, 429, 452 | 447, 452, 444 |
| The same with 7% loss, where both replace leaders | 6,441, 4,341, 1,415 | 2,196, 1,291, 3,267 |

A starved member probably gains because its smallest needs keep their second request while it is behind; that was not separated.

Real processes, n = 13, `9bb82fc` against `508a4ee`, which has other changes too. CPU pressure was 28 to 94%, so only large differences would show.

| Run | Before | After |
|---|---|---|
| 300 MB into an empty replica beside four withholders, seconds until ready (10 s is the configured bandwidth) | 8.2, 18.3, 9.1 | 7.1, 10.2, 8.2 |
| `withholding_artifacts` at 1,000 messages/s, artifact p99 in ms (limit 1,000) | 356, 582 | 410, 729 |
| Its message p99 in ms, as a measure of the noise | 320, 827 | 408, 1,012 |
| `withholding_repairs`, p99 in ms. Six of 13 members are impaired, and both builds replace three leaders | 1,786, 5,014 | 2,327, 3,260 |

Withholders get twice as many requests for their own artifacts, since early needs have 16 slots instead of 8.

## A test for each rule

`mutations/dissemination.sh` disables each rule by one replacement, and only the crate's own tests may catch it. About 60 tests were
written for that list. Two patterns at first matched a test and a new function instead of their rule, so a pattern must now be unique.

The same was done outside the crate. In `delivery.sh` (repairs, recoding, overdue batches, statuses, the seal time), 13 of 24 mutants survived
every scripted test, and in `load_control.sh` 5 of 23 survived the crate's tests. Fourteen new tests catch them. The survivors saved time or
bytes without deciding an outcome, so tests of outcomes had missed them.

## Not changed

**Symbols that fill a packet.** At 2.2 MB/s and a block interval of 140 ms, symbols of 1,344 instead of 960 B would save 10 of 49 packets
per block and peer at n = 13, 2 of 22 at n = 27 and 1 of 17 at n = 40, and no send. At 40 ms they add up to two, because the status no longer
shares a packet. They need a path MTU of 1,500 on every link of the group. These figures are computed.

**Coding at saturation.** A follower verifies and decodes a body of 4 MB in 1.8 ms, which is 0.23 µs per message of 512 B. Even free coding
would close only a seventh of the 1.6 µs by which a message costs more than on the lane path. A body of 1 MB costs 1.0 µs per message, but moving
it to streams would expose a tenfold burst to retransmissions.

## The limit is now 61

The [bounded backoff](bugs/backoff-delays-recovery-after-heal.md) added `MAX_BACKOFF_TOTAL`, so the goal of 60 is missed by one. Deriving it from an unrelated constant passed the check, but only hid the choice.

## The goal is missed again

Judging the leader by outcome, the new credit and the new packet layout raised the count from 61 to 85: the gossip crate from 20 to 35, and consensus from 25 to 38, while
the replica's fell from 16 to 12. Those designs were meant to lower it. The script's limit was raised to the new count, so it now only prevents further growth.

The count is now 80. One constant went with the base rate of symbol credit, which a refill at each change of the leader replaced. Each remaining one of the credit bounds a separate kind of frame.

[Offers of overdue chains](bugs/overdue-relays-overload-slow-leader.md) added the interval of answers and the quota of chains without an offer, so the limit rose from 79 to 81.
