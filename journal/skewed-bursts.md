# A skewed burst near the provisioned rate

## Problem

In `scenarios/skewed_burst.toml` a Zipf load doubles to about 5 MB/s, with some messages of 1 MB and 6 s of large filler. `0b23896e` had a p99 of 299, 455 and 360 ms at the
onset, under the filler and after it, where `96fea77` had 249, 283 and 270. There were two causes, and the clients amplify both: a dozen hedges make them leave an entry replica for seconds.

1. The limit rose only once `n` times the median lane exceeded the provisioned rate, which a skewed load reaches near 9 MB/s. Below that the reservations were exhausted.
2. Both lanes of a member spent one credit, of which fragments left the main lane 62 kB. The busiest lane needs 300 kB per round trip.

## Options

Simulated p99 in ms, with 13 members and routing clients, one run each.

| Option | p99 | Outcome |
|---|---|---|
| `0b23896e` | 295 | |
| A separate window for the main lanes in the scheduler | 297 | The limit was the cause |
| Doubled reservations | 285 | Large messages took twice as long |
| The limit follows the median lane's *growth* against its own last minute, from 1.25 to 2 times the provisioned rate | 274 | **Kept** |
| With it, a larger reserve in the shared credit | 295 | Fewer stalls, but fragments still drain the receiver's tokens, which no sender's reserve restores |
| With it, a credit of their own for fragments | 213 | **Kept.** The load before the burst has 211 |

Fragments get the credit that the main lanes leave, and at least half of the limit. A flood of both kinds thus reaches the leader with 1.5 times the limit, which is what it orders.
A member that does not lead renews no credit for fragments.

## Results

Real processes on 32 cores, three alternating runs, all valid, with each commit's own testbed. The figures are the median p99 in ms, and the worst.
The new build also has the [scheduler of large messages](large-message-shares.md), and the clients of that day.

| | Before the burst | Onset | Filler | After |
|---|---|---|---|---|
| `96fea77` | 233 (256) | 244 (249) | 257 (260) | 266 (340) |
| With these changes | 221 (223) | 231 (233) | 248 (249) | 240 (241) |

Simulated variants of 24 s that nothing was tuned on, one run each. The second figure is the large messages' median.

| Variant | Before | After |
|---|---|---|
| Another seed | 308; 732 | 281; 228 |
| 7 members | 205; 795 | 205; 183 |
| 22 members | 317; 1,362 | 213; 220 |
| Skew 0.8 | 216; 1,132 | **310**; 246 |
| Skew 1.6 | 466; 1,524 | 212; 248 |
| A threefold burst | 1,186; 498 | 330; 242 |
| A fourfold burst from half of the load | 298; 655 | 215; 263 |

A p99 near 300 means that clients left their entry replica for over 1% of the messages. In a trace of the first variant no main lane waited for the scheduler or for credit.
One batch missed its block, and the clients then stayed away for 0.4 s. The run with skew 0.8 was not traced.

## Costs

- Filler shares the raised limit during an honest burst: it ordered 122 MB instead of 111. Hosts that lengthen the interval, or are short of CPU, raise nothing.
- `f` members that refuse their own clients make the honest lanes grow by half, which counts as a burst until it fades within minutes.
- Growth at fewer than half of the members raises nothing.
- Each header with grants has a fifth one, of 4 to 10 bytes. The largest status needs 1,119 bytes, so the largest duplicated frame is 1,120 instead of 1,100.
