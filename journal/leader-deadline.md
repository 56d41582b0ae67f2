# The evidence behind the leader's deadline

## Problem

The [outcome rules](leader-outcome.md) were both too strict and too lax.

- On 50 one-core hosts, a group of 40 replaced six leaders in 45 s, whenever a needed follower's host was slow. On 500 hosts there were 156 changes, and some reached hostile leaders.
- On a quiet machine, a leader that delayed blocks by 80 ms stayed, at 1.29.
- On uneven links, one entry replica stayed late for 12 to 26 s after the leader had gone.

A single threshold cannot fix the first two. So each member logged every batch's age beside the inputs of its deadline, and a script replayed formulas over those logs.
One run thus compares any number of formulas, and the worst member's meter shows whether `f` liars would have sufficed.

## Causes

| Symptom | Cause | Change |
|---|---|---|
| Changes on small hosts | A member that requested a pace had a reason not to vote. There all members request one, so no withholder was left out, and the deadline never saw the slow host that each block needed | Only starvation or a lag of 17 blocks is a reason. The block must also have become final without the vote, so a needed member is never a withholder |
| Rare pauses on quiet hosts | The batch counted as late before the paused member could state its delay | A batch is judged when it is final, or 200 ms after its deadline. That replaced the meter's rollback and its step limit |
| Pauses above 200 ms | Withholders kept echoing, so the quorum seemed present | The timers restart while a *needed* voter is silent |
| A stalled path | Its statuses arrive together, and the newest overwrote the round trip | The longest one per tick counts |
| The leader at 1.29 | The hosts' delay counted four times, beside a margin of 15 ms. On real processes with 1% loss, 99% of the batches were 42 ms or more below two echo times and an interval | No margin, and the further delay counts only above 12 ms. A batch counts with its excess, without an interval more |
| The entry replica that stayed late | Mostly the successor's position. With `f` silent members every quorum needs the distant region, so all candidates were equally far from one. The control got a distant leader, and the attack run a nearby one | Candidates are compared by their mean round trip. The control's p50 fell from 539 to 314 ms, which makes it a stricter reference for nearby entries |
| The same | Clients avoided a member for 30 s after its view had ended | A certificate of a new view ends the avoidance |

## Gains

On 50 one-core hosts with `small_hosts.toml`, one run each. The later run also had a new allocation.

| | Before | After |
|---|---|---|
| Leader changes | 6 | 1, of a leader whose own host was 1.2 s behind. Batches then took 190 instead of 700 ms |
| Redirected messages | 196,000 | 4,034 |

The replay of that later run gives the worst member's late time in ms, where 400 makes it late. The group of 40 is counted from its leader change.

| Formula | 13 members | 27 | 40 |
|---|---|---|---|
| The earlier one, without leaving out withholders | 532 | 630 | 3,775 |
| With them left out, no margin, and only the excess counted | 54 | 0 | 283 |
| Also the further delay only above 12 ms (chosen) | 84 | 0 | 323 |
| Twice that allowance | 49 | 0 | 241 |
| None of it | 130 | 44 | 656 |

In a second run of the same hosts, no member exceeded 15 ms.

Simulated, with one seed each. Each row removes one change from the rest.

| Case | All changes | Without |
|---|---|---|
| `delayed_proposals_uneven` 0 and `starving_leader_uneven` 1 in 16 s, late per leader | 1.8 and 1.3 s | 5.6 and 11.3 s without the mean round trip |
| `starving_leader_uneven` 0 and 2 | 0.35 and 1.3 s | 1.6 and 2.6 s if clients keep avoiding |
| 10 members and 3 liars that do not vote; one host pauses for 30 ms to 1.4 s, five times a second; 120 s | No change | Several without the needed voters' silence; 4 with the earlier rules |
| 7 members and 2 such liars; a needed follower pauses for 450 ms every 4 s | No change | The leader is replaced within 8 s without that silence |
| The same with 150 ms | No change | None either if batches are judged at once, so the deferral shows only as simpler code |
| `leaders_in_turn` 2 in 45 s, late per leader | 1.0 s | 1.2 s if normal host delays earn slack |

The deadline at round trips of 100 ms fell from 292 to 262 ms in the simulator. Two findings of the search now meet their target: dropped proposals, and a leader that is distant from `f` members.
On [real processes](real-runs-under-attack.md#second-measurement), `tolerated_leader` 1 is replaced after 1.0 s instead of staying at 1.30.

## What failed

| Attempt | Result |
|---|---|
| Counting a voter's silence as part of its echo time | A leader can displace its relays' heartbeats with symbols, which then lengthened its own progress timeout |
| Subtracting twice the outage from each batch's age, instead of restarting the timers | More rules, and on paths of 100 kB/s a burst stalled the group for up to 52 s. [Restarting costs about as much as before](#second-reading) |
| Counting only the excess, with the old allowance for the hosts | A delay of 80 ms was late for 1.7 instead of 1.0 s, because its excess was small |
| The tighter deadline with a fixed 150 ms of owed backlog | On a local network a lane above the limit became late under an honest leader, and refused nearly everything. The owed backlog is now an echo time and an interval |
| Telling clients after a round trip also while `f + 1` members are late | 383 messages were refused in `throttling_leader_uneven`. The 500 ms stay |
| Four times the hosts' abnormal delay as slack per failed leader | Against liars that withhold only commit votes, 6 changes instead of 7. Not worth a constant |

Wrong guesses: that continuous noise causes false suspicions. With 13 replicas on three busy cores the earlier rules replaced nobody, since noise keeps the allowances high.
And that the clients' 30 s were the main cause on uneven links.

Considered and not built:

- **A slow rule on the median.** A leader evades it by delaying 40% of the time, so the worst case stays.
- **Cheaper changes.** A false change costs mainly through a hostile successor, however fast it is.
- **A deadline from the matrix of round trips.** It is the only way found to tell that a nearby leader needs one long round trip and not two. It adds a row per status and a cubic computation.

The refusal of first offers had a separate bug: two messages that shared a slot of its table evicted each other on every retry, and were never admitted. It now keeps exact sets.

## Second reading

A model tester that did not write the rules tried them. The real runs are single ones on a busy machine.

| Case | Result |
|---|---|
| Real, 5 of 7 members running, one of them paused 11 times for 0.1 to 3 s; round trips of 2 and 100 ms | No leader change, no refusal and no unsaved message. Each gap in the receipts was at most 140 ms longer than its pause |
| Real, 20 MB/s at one entry of 4, round trips of 1 ms | No leader change and no unsaved message; 2.3% `busy` |
| Real, the leader paused for 130 ms of every 400 ms | Replaced after 9 s |
| Real, 3 of 7 members cut off for 100, 150 or 180 ms, three times each | **7 of the 9 partitions replaced the leader,** with gaps of 310 to 570 ms. Four later ones of 0.3 to 1.8 s in another run did not |
| The same in the simulator | 6 changes, as before this revision. The partition ends before the timers stop, and a lost block is final 580 ms after the heal |
| Simulated, 64 variants in which colluders starve one or two members so that they might count as withholders | Every leader was replaced within 1.7 s |
| Simulated, colluders omit their echoes beside an honest host that pauses for 250 ms of each second | **The leader stays** while it delays its block frames by up to 1.5 s, at a p99 of 1.29 s against 0.53 s with silent members. A delay that grew to 0.9 s and included responses replaced it after 2.5 s |
| The same with a pause of 450 ms in 2 s, or 150 ms in 1 s | It stays with a delay of 300 or 150 ms, at 0.85 or 1.16 times the p99 with silent members, and not with twice that delay |

**The stall on paths of 100 kB/s** seemed to have risen from 9 to 18 s with one seed. Neither figure was reproduced. Seeds 0 to 4 stall for 24 to 35 s before this revision, and for 26 to 34 s after it, so one seed in five exceeds the test's 30 s in both.
In the trace of seed 0, the queued batches replace three leaders in a row as `unproposed_batch`, and the group then waits for bodies on the full paths. At 250 kB/s, two seeds rose from 2.8 and 4.8 s to 6.3 and 6.1 s.

**Short delays** of 50 ms beyond the deadline, one every 2 s, make a member late with the tenth. Eight were enough while a batch counted an interval more than its excess.

## Open

- Liars that withhold only commit votes, delay their slices or claim starvation look like the victims of a hostile leader. Beside the pausing host above they replace 7 leaders in 120 s, and 6 with the earlier rules.
- A leader whose excess is a few milliseconds is replaced slowly. On a machine that six groups shared, 80 ms cost 7 s per leader. Without the slack that normal delays earned, a single run took 0.74 s.
- The deadline on one-core hosts is two to four times a typical batch's time, and a hostile leader can use it.
- `false_distance_uneven` 1 and 2 stay at 1.4 and 1.6 times the control.
- Replacing a leader takes the deadline, 400 ms, four one-way delays and a block. That is 1.1 s at round trips of 100 ms, and 1.8 s where each step needs a member that is 250 ms away.
