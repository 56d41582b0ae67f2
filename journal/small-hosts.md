# Small hosts and the leader's budget

## Problem

The target is 160 replicas on 100 one-core hosts in four regions. A send costs several times more there than on loopback,
hosts differ by a factor of two, and some have 25% steal time. The lane path had an all-honest p99 of 4 to 10 s.
Figures are p99 in ms for the phases of `small_hosts.toml`: honest / the three failures / filler / silent. A dash means that
over 1% of the messages were not saved.

## The first run collapsed

At 80 ms blocks on 100 hosts, the hosts were 79% busy and over 1% of the messages went unsaved with all members honest. Each
cause was a rule that answered lateness with more work:

- Late bodies were taken for lost ones, and every member requested them whole.
- Members that had once been starved kept requesting early.
- Slow members accused the leader of their own delays.
- Lane windows grew with a round trip that included queueing.
- Clients sent slow messages to a second replica.

The binary had also been built with `lto = "off"`, which disables inlining between codegen units. These were fixed together,
so their separate gains are unknown.

## Filler: how much should a block carry?

Two groups (22 and 27 members) on 31 hosts, 90 ms round trips, 0.1% loss, one run each:

| Budget | Interval, capacity | p99 | Verdict |
|---|---|---|---|
| Owners throttle their windows when commits are slow | 80 ms, 4.5 MB/s | 684 / – / – / – | Honest owners throttle and fillers do not |
| Three times the median member's demand, with a floor | 80 ms, default | 545 / 2,114 / 6,947 / – | The floor alone is too much for these hosts |
| The same | 160 ms, 7.5 MB/s | 502 / 979 / – / 664 | |
| Lanes keep the rate that the group has carried for them, and only the spare part shrinks on slow commits | 140 ms, 4.5 MB/s | 373 / 561 / – / 426 | In one group, an honest lane with a backlog lost its rate. It now keeps it for 2 s of backlog |
| The same | Defaults | 573 / 1,020 / 2,040 / 528 | Every message saved |

Shrinking had two costs elsewhere:

- **Slow disks** looked like congestion that no refusal could end. The leader now learns the excess that outlasts its least budget.
- **Bursts** on busy hosts made commits slow, and were shrunk like filler. New load at the median member is now exempt, since `f`
  members cannot cause it. `burst.toml` on 8 shared cores, two runs each:

| Build | Unsaved | p99 in the burst, ms |
|---|---|---|
| Lane path | 0, 0 | 1,204, 639 |
| Before the exemption | 34,101, 7,881 | –, – |
| With it (`320f521`) | 0, 0 | 786, 713 |

## 100 hosts

Six groups, 30 to 140 ms between regions, 0.1% loss. The first six rows ran alternately on the same hosts.

| Build | Interval, capacity | p99 | Unsaved | Mean CPU busy |
|---|---|---|---|---|
| `edec5db` (lane path) | 140 ms, 4.5 MB/s | 3,981 / – / – / – | 657,719 | 77% |
| | | 10,420 / – / – / 3,801 | 515,260 | 78% |
| | | 6,226 / – / – / – | 661,950 | 79% |
| `982ea85` | 140 ms, 4.5 MB/s | 545 / 1,458 / 3,490 / 578 | 0 | 56% |
| | | 504 / 856 / 2,146 / 582 | 0 | 56% |
| | | 553 / 1,016 / – / – | 97,426 | 57% |
| | Defaults | 999 / 2,245 / – / – | 257,176 | 78% |
| `320f521` | 140 ms, 4.5 MB/s | 545 / 885 / 3,342 / 3,244 | 0 | 55% |
| | 200 ms, 3.5 MB/s | 631 / 1,090 / 3,703 / 901 | 0 | 52% |
| | Defaults | 819 / 1,106 / 6,357 / – | 78,929 | 76% |

Unsaved messages are summed over the four phases. They were refused as busy or timed out; no receipt was lost.

Longer blocks and a lower capacity did not help under attack, so the remaining cost is not per block. The silent phase needs
the same honest members as the attacks do, and costs only 1.06 to 1.15, but it leaves the hosts 37% busy instead of over 60%: the
adversaries run on the honest replicas' cores. **Likely, and not traced:** while `f` members do not vote, each block waits for the
busiest host, which averaged 90 to 98%. A replica that fell behind during filler would also explain the bad silent phases that
follow it. The next experiment should give the adversaries hosts of their own, and log the last voter of each certificate.
