# Which delays count against the leader

This continues [leader-deadline.md](leader-deadline.md). Times are ms. A simulated figure is one seed with 13 members, unless stated otherwise.

## Problem

Members timed their batches until they were final, whoever delayed them. So they replaced leaders that no successor could improve on:

- In `nearby_withholders.toml` each body needs a distant relay, and six leaders were replaced.
- On 50 one-core hosts, one to three per run were replaced at the start of the load or beside a full follower. Each change resends the backlog, and the successor was once the fullest host.

## Decision

A member is *served* once it has a block's proposal and its own slice. The leader answers for that time. What follows is the *follower delay*.

| Rule | Excuses | Ends |
|---|---|---|
| Explained delay | The follower delay, up to 1.5 times the slowest voter's further round trip (at most 400) and twice the quorum's queueing | When any member is late. The last 400 that were excused then count |
| Allowance, while the hosts set the pace or a needed voter pauses | Twice the recent follower delay, at most 2 s, on the deadline and the timeouts of proposals and progress | When two members that vote and are not overloaded are late, or after a quarter of the time (7.5 s at once) |
| The pace doubles | 2 s of any delay, for 2 s | With the same budget |
| A load starts on a host with at most two cores | The same for 3.75 s, once per 30 s, and 1 s of silence | With the same budget |
| Non-voters | A member that states 16 delivered blocks beyond its last vote has no say, and even a starved member leaves it out of the deadline | |
| Successors | A member that requests a longer interval than the group has, or states a long delay of its host, is skipped | |

## Gains

| Case | Before | After |
|---|---|---|
| `nearby_withholders.toml`, real processes on a quiet machine, three valid runs each: p99 | 512, 520, 537 | 334, 340, 344 |
| The same: leader changes; worst ratio to the control | 6; 1.83 | 0; 0.86 |
| The same simulated with 40 members | 586; 6 changes | 403; none |
| The same with 0.1% loss, two seeds | 5 changes each | 1 and none |
| The same with 1% loss, two seeds | 5 each | **5 each** |
| A needed follower pauses for 2 s, or for 700 beside a starved member; three pause for 150 | Replaced | Stays |

The first five rows are the explained delay's gain, since those hosts are neither paced nor paused. For the other rules, the evidence is the simulator's tests in `leader_attribution.rs` and `leader_delays.rs`.
With the collector and the faster pace, simulated full hosts replace no leader with or without these rules: beside the three failures, with pauses of up to 2 s, and when `f` paused members return.

On 50 real one-core hosts, one run each. The builds differ in other changes too, and the hosts' steal time varied by the minute.

| Build | Honest leaders replaced |
|---|---|
| Without these rules, eight runs | None to five |
| Without the rule for the start of a load, on the old data path | None |
| The same with the collector and whole copies, seven runs | None to three, all but one in the first 20 s. Two leaders had stalled for 600 at second 0 |
| With that rule, two runs | **One,** at second 6, for late proposals; none with a later data path |

A leader whose own host is full is still replaced. In those runs such a host was 85 to 99% busy.

## Price

| Hostile leader | Before | After |
|---|---|---|
| `delayed_proposals_uneven` 0, real, 18 s, three runs: late s per leader | 0.98 to 1.00 | 0.99 to 1.05 |
| `table`, 16 s, uniform links, the replaced leaders that were late: late s | 0.42 to 1.66 | 0.42 to 1.70; at most 0.12 more |
| The same: `starving_leader` 1 and 2 | 1.17; 0.97 | 1.21; 0.93 |
| The same: `delayed_proposals_uneven` 0 and 1 | 1.38; 2.31 | 1.47; 1.59 |
| The same: `starving_leader_uneven` 1 and 2 | 1.78; 1.34 | **2.94; 2.16,** and two honest leaders in stage 2 |
| Those two with another seed and load | 2.35; 1.33 | 2.37; 1.58 |
| It delays the slices of `f` members beside colluders that seem distant, 10 members: time to the next view | 790 | 840 to 910 |
| `search`, 32 short candidates for each of three seeds, worst score of late time: uniform; lossy; uneven | 0.89; 0.91; 2.49 | 0.82; 1.07; 1.34 |
| Simulated paced hosts; it delays by 800 the slices of all, or of `f` members beside colluders that neither vote nor relay; always or a quarter of the time: p99 | 1,556 to 2,007 in 30 s | 1,393 in 17 s; each is replaced within 2 s |
| The same with late proposals | 946 | 1,139 |

The uneven rows vary mostly with which colluder succeeds. The table preceded the rules on the two late voters and on small hosts; only the paced rows include the judging of later blocks.
A leader on paced hosts whose victims are all overloaded but one keeps the allowance: 2 s for a quarter of the time. That was not run.

## What failed

| Attempt | Result |
|---|---|
| An allowance that only its budget limits | A leader that delayed the slices of `f` members by 800, beside colluders that neither voted nor relayed, stayed for 12 s at a p50 of 3 s. If it did so a quarter of the time, it stayed |
| Judging only the oldest block | A member that got the last slice before an attack excused it. The change came 0.4 s later, and 125 messages were not saved |
| Any rise of the pace excuses 2 s | The first of these attacks raises the pace itself |
| A starved member excuses nothing | Bodies that wait for a distant relay are repaired first, which starves everyone: five changes again |
| Leaving out of the deadline the members that relay nothing and are not late | No gain, since the withholders relay 1.9 s late |

Considered and not built:

- **Tolerating a few lost slices.** A leader needs only two victims per block and can rotate them, so any tolerated rate of loss lets it delay several times that share of the blocks.
- **Ignoring late members after one late leader.** It would limit liars and loss to one change per 2 minutes. But a hostile successor could then delay every block by 400, far beyond a ratio of 1.2.
- **A handover by a full leader.** Leading fills the next host too, and colluders would claim spare CPU.
- **The idle share of CPU wait instead of the core count.** Wake-up latency on a large virtual machine may be as high as a one-core host's idle share. Neither was measured.
