# One allocation, derived from the log

## Problem

The [delay controller](budget-controller.md) admitted filler until commits were 12 ms slower, which raised p99 by about 60 ms. Its burst detector
gave the room of a late block to the fillers, slowly growing filler established itself, and voters had to believe the leader's `is_limiting`.
Admission forgot a lane's steady rate at the first refusal, which refused the next messages too.

## The limit

These options were compared by calculation, for a Zipf load of 2.5 MB/s and 4.5 MB/s provisioned. `T` is the rate without the `f` busiest members.

| Option | Under filler | A tenfold burst |
|---|---|---|
| `3T` | 6.4 to 6.9 MB/s | 77% is served at 40 members |
| The provisioned rate, plus six times `T`'s excess over 60% of it | 4.5 MB/s | Stuck with `f` silent members, where `T` is half of the limit |
| `3n` times the median member's rate | 11 MB/s | Served |
| The provisioned rate, plus `4n` times the median's excess over an equal share of it | 4.5 MB/s | Served. Chosen |

Pure max-min fairness would cut the busiest honest lane to the fillers' 0.16 MB/s, so lanes also reserve twice their rate from half of the limit. Reservations
are first come, first served, which defeats slow growth. They fade over a minute, which outlasts a throttling leader and a jump of block time.
A restart derives them from the replayed blocks. After a restored snapshot they follow the current rates within 2 s. Unit tests cover each case.

## Steps, each measured in the simulator

| Problem | Change | Result |
|---|---|---|
| On 100 Mbit/s links, large messages filled the leader's queue, and it was replaced | Bytes beyond the guarantees have a window of one commit time | With two block intervals in that time it was still replaced; with one it stayed at 4.2 MB/s of load |
| Two hostile bursts cost 1.196 to 1.215 on such links | The window counts the bulk rate only while large messages wait | 1.153 to 1.174 |
| At 6 and 12 MB/s of large messages, 5 of 14 cases replaced the leader | The window shrinks with the square of the lateness | 4 of 14 |
| Waiting large messages counted toward the median, so the limit jumped to the capacity | The bulk rate grows from its own ordered rate | 0 of 14 |
| Two hostile leaders beside filler left 1,289 messages unsaved | A stalled lane's allowance of 1.5 s fades instead of ending | 334 |
| Clients left late members, and their load arrived at lanes without a reservation | Room for what more than `f` lanes were left waiting with | 0 |
| That room was first computed before the spare part was shared | Only what the previous block left waiting counts | Filler had doubled the total to 9.2 MB/s although no honest batch waited |
| The stall allowance also applied under overload: mean latency 904 ms | It ends while the group orders 3/4 of its capacity | Below 700 ms |

## Results

The simulator has no CPU cost, so it shows only queueing. All rows are single runs with 13 members, except `filler_beside_busy_lane`, and several precede the last steps.

| Scenario | Simulated |
|---|---|
| `filler`, `growing_filler`, `hostile_lanes`, `hot_entry` | 1.00 to 1.02, nothing unsaved |
| `burst` | p99 373 ms against a limit of 380 |
| `large_messages` | The others 258 ms. **Large ones p50 1,073 ms and at most 1,761**, against a target of 1,200 |
| `filler_with_leader` | Nothing unsaved, but **p99 is 320 to 590 ms in each of the 9 s after the replacement**. With clients that keep their entry replica it is 258 ms a second later |
| `filler_beside_busy_lane` | **The all-honest p99 is 614 ms**, because 9 MB/s at few members exceeds the provisioned rate until clients spread it. The ratio is therefore meaningless |

Real processes ran only on a machine that other work kept 87 to 99% busy, and the testbed called the runs below invalid or left their limits unmet. They need repeating on a quiet one.

| Run | p99 in ms |
|---|---|
| 22 members: no filler, then 30 kB, 2 MiB and empty messages | 289, 315, **512**, **414** |
| The same with 13 members | 259, **598**, **494**, **397**; nothing unsaved |
| `burst`, twice | **518** and **483**; nothing unsaved |

## Corrections by a model tester

Figures are single simulated runs, unless they say otherwise.

| Problem | Cause and change | Result |
|---|---|---|
| In `filler_with_leader`, p99 stayed at 318 ms to the end of the run | The backlog raised the limit, filler claimed the added reservations, and all shrank in proportion when it fell. Reservations from the provisioned rate now have their own pool | 258 ms from 2 s after the replacement. On uneven geography it ends at 389 ms, against 357 before the attack |
| 20 MB/s of 100 kB messages at 4 members: p50 1,216 ms in the first 6 s. Real processes had 1,414 ms, and 60 ms before the allocation | The bulk rate grew only linearly. It is now twice the ordered rate | 391 ms, but 1,468 ms after 10 s |
| That lasting queue | Wrong guess: the bulk rate collapses whenever half of the lanes are empty. Deriving it from the median lane gave 385 instead of 391 ms, and was dropped. Lane credit followed only the main lanes' limit, and now follows the ordered bulk rate too | 65 ms in the first 6 s, and 54 ms later. No leader is replaced in four cases on 100 Mbit/s links |
| On a local network the window was one interval, so a commit that took longer halved the shared bytes | It is at least two intervals, as on round trips of 27 ms and more | 24 MB/s from idle at 7 members: p99 is normal after 2 s instead of 3 s. Real runs on a busy machine varied too much to show a gain |

On real processes, 7 s of `saturation13` saved 164,000 and 166,000/s of 200,000 with the default `provisioned_bytes_per_s`, and all of them before the allocation. With that parameter at the
capacity it saves all too, so the scenario and `dev --raise-caps` now raise it. Why the derived limit does not catch up within those seconds is not known.
With `provisioned_bytes_per_s = 9000000`, `large_messages` at 13 members takes at most 830 ms instead of 1,761.
Load of 10 MB/s that prefers one entry replica alternates between a p99 of 70 and 380 ms on real processes. Clients spread it after a refusal, which raises the limit, and return once the refusals end.

## Hosts that are short of CPU

On 50 one-core hosts with the default parameters, filler doubled every host's bytes. The busiest hosts fell seconds behind, and p99 was 8,126 ms with 1,647 messages unsaved.
Only bytes beyond the guarantees yielded to slow commits, and 1.7 of the filler's 2.0 MB/s were guaranteed.

| Option | Assessment, by calculation |
|---|---|
| No spare bytes while the pace is raised | Removes 15% of the filler |
| Cut the lanes that stay backlogged | Filler just below the limit avoids it |
| Serve each lane's mean rate of a minute, scaled by the median lane's growth | Load at few members would grow by a factor of `e` per minute |
| A lower default `provisioned_bytes_per_s` | Slows bursts and large messages on every host |
| While the pace is raised: 60% of the limit, a quarter of the equal shares, and the rest reserved by the load that came first | Filler adds 15%, whether it is greedy or slow. Chosen |

The third pool of reservations is kept at all times. If it were filled when the shortage begins, filler would claim two thirds of it.

Each row is one run on 50 hosts. The first had other hosts; in the other set, several had 40 to 56% steal time.

| Build | p99 in ms: honest / three failures / filler / silent | Unsaved |
|---|---|---|
| Before | 365 / 848 / 8,126 / 3,441 | 1,647 |
| Before, other hosts | 557 / 1,843 / over 1% unsaved in both | 100,617 |
| Shedding alone. One host stalled in the honest phase | 5,734 / over 1% unsaved in all three | 216,992 |
| Shedding, and a monitor that keeps a leader whose followers are slow | 733 / 1,311 / 938 / 799 | 0 |
| The same with another pace rule | 655 / 1,106 / 1,982 / 963 | 0 |

Shedding alone did not prevent the collapse, which began with false leader changes before the filler did. With both changes the busiest hosts received about 20% more under filler, instead of twice as much.
The runs led to three further changes, which those rows lack:

| Problem | Change | Evidence |
|---|---|---|
| The honest load started with the shed limit, and its p99 was 1.5 s for 4 s | Shedding begins above 70% of the provisioned rate. Filler below that is not shed | Unit test |
| On 500 hosts, 18 MB were not final, and each view change repeated them | The bound is a large message and two normal commit times of the group's rate: 5 MB | By calculation |
| The onset cost 2.5 s for 3 s. Probably the fillers' uploads: each had saved tokens for a large message, and could queue a whole window at the leader | Backlogged members share one burst, and a lane's credit closes while the leader holds two windows of it | Unit tests |

## Large messages, relief and records

All figures are simulated, with 13 members unless stated.

| Problem | Change | Result |
|---|---|---|
| One 2 MiB message a second: p50 1,042 ms, at most 1,865 in 60 s, beside 500 messages/s of 4.5 kB | The bulk lanes share up to 4.7 MB that earlier blocks left unused, at the limit's rate | 666 and 1,147 ms. Twice that rate and 7 MB gave 635 and 1,106. `large_messages` itself went from 1,072 and 1,724 to 675 and 1,140 |
| Bulk filler then filled the window, and a throttling leader's backlog drained slowly: late for 1.33 to 2.48 s in four seeds with 7 members, against 0.95 to 1.31 | Saved bytes are used only while no main lane waits | 1.04 to 1.28 s |
| The room for a waiting honest lane was `f + 1` times its backlog, shared with the filler | The `f` longest backlogs go last, and get no room during a shortage | Moved load is served, and filler gains nothing (unit test) |
| With 40 members, the complaints of 13 flooded members exceeded the spare rate, since a record is charged 16 KiB. p99 was 389 ms | Records use half of their lane's guarantee | 259 ms. The flooders are removed later: by calculation, 13 complaints take up to 3.8 s instead of 1.3 |
| `load_after_full_table` refused 106 messages on real processes | Wrong guess: the table. The Rust client ended a message after one refusal while the others had been busy within 3 s. It now tries a second member | 0, in one run on a busy machine |

On real processes with 40 members, one run each on a quiet machine, the filler's stages had a p99 of 301 ms before these changes and 307 ms after, against 270 and 268 ms.
The seconds with 2 MiB filler had 287 to 326 ms before, and 279 to 354 ms after. The worse ones may be two large messages that travel together and end in one sync; that was not tested.
One honest 2 MiB message a second took 775 to 2,348 ms, with a median of 951 ms, and 7 of 29 exceeded 1,200 ms.

`filler_with_leader` is late for 1.05 and 0.95 s in its two stages, against 0.95 in both before. Real processes had 1.4 s before, and were not measured again.

What failed or was not built:

- **More room for 9 MB/s at 3 of 7 members.** Two and four times the relief, and a bound of three times the limit, all left refusals in every second. Once the lightest lane is served, only `f` lanes wait,
  and the next block has no relief. Counting that lane as waiting would serve the load, but the state equals that of one moved honest lane beside `f` fillers, which would then double the bytes.
- **Clients that stay spread after `busy`.** It would end the alternation of `filler_beside_busy_lane`, but one refusal would then cost located clients a round trip for more than 1% of a minute.
- **Writing fragments when they arrive.** The block that orders 2 MiB syncs all of it. With 40 replicas on one disk, `large_messages` had a p99 of 299 ms, and 276 ms on tmpfs. No header covers those fragments yet,
  and storage keeps a batch until its lane passes it, so a hostile leader could fill the disks.

## Costs and what remains

- Load at fewer than half of the members gets the provisioned rate, or twice that at more than `f`. `provisioned_bytes_per_s` restores the old behavior.
- A member can send what an honest client of large messages sends, so a higher bulk rate would raise the cost of filler by the same means. It stays at half the limit.
- Filler is guaranteed its equal shares on slow hosts and links too. On 100 Mbit/s links with 7 members its onset costs 1.54.
- Filler that came before the honest load holds the reservations during a shortage, and a hostile leader can order up to the capacity until it is replaced.
- The code has 23 constants instead of 24, but about 400 more lines.
