# Executions in which the 20% bound does not hold

Found by model reviews of attacks. Each is an expected failure in the simulator. A model developer wrote the arguments, and measured the attempts in simulated time.

## No protocol keeps the bound

**`silent_members_on_uneven_geography_stay_within_the_bound`.** Five of seven members are within 40 ms, and two are 120 ms from all. With two nearby ones silent, a receipt
needs five signatures, so a message must reach a distant member and its signature must return: 120 ms. A protocol whose nearby quorum needs under 100 ms therefore misses the bound. This one has two
voting phases, and takes 263 ms against 142. Only delaying the all-honest case would close the gap.

**`slow_member_keeps_up_so_that_the_group_can_lose_f_others`.** Host 3 handles 1 MB/s, and host 5 offers 2.1 MB/s for 6 s. If host 5 is hostile and goes silent with host 6, every
certificate needs host 3, which must first hold the blocks: at least 6 s of backlog, unless the group had refused half of that load. But the others receive the same frames if host 5 is
honest, and host 3 is hostile and pretends to be slow. Then refusing half breaks the bound. A pace that follows the slowest member only exchanges the two failures, and needs just one hostile member.

**`admits_new_load_of_half_the_capacity_beside_filler`.** Let hosts 1, 5 and 6 each begin to offer 2.3 MB/s at a capacity of 4.5. Any one of them can be the honest one, and
one of them gets at most 1.5, which is 65%. The test's fillers offer more, so serving the lowest demand first might pass it, but they need only offer as much as host 1.
The argument does not cover the whole loss: host 1 gets 28%, because the controller also protects the latency of established load.
A trace shows no wrong rule behind that, and without the fillers none of its messages is refused. The three lanes get equal bytes, and the controller settles where the other members' p99 is just within its bound of 169 ms.
With the spare fraction fixed, from 3 to 12 s after the onset:

| Spare fraction | Admitted at host 1 | p99 of small messages at other members |
|---|---|---|
| Controlled, as now (about 0.11) | 19% | 163 to 168 ms |
| 0.1 | 15% | 155 to 160 ms |
| 0.2 | 31% | 172 to 184 ms |
| 0.3 | 46% | 184 to 191 ms |
| 0.42, the whole capacity | 63% | 201 to 207 ms |

So on these links every larger share for host 1, which the fillers get too, breaks the bound for the others. That holds for this protocol's cost per byte, and is no proof for others.
Serving the lowest demand first was built too. Host 1 then gets 70% instead of 28%, which still fails. It was not kept, because fillers that keep shorter queues than an honest lane would take all of its turns.

**`replaces_a_leader_that_chooses_who_can_decode`.** The leader withholds data from `f` honest members. The other `f + 1` honest members receive the same frames as under an honest
leader whose `f` hostile members claim to lack the data, and a missing frame has no proof. If they replace the first, `f` members can replace the second.
This rules out a view change, but not a cheaper repair. The two tests of a starving leader in `tolerated_leaders.rs` are therefore open rather than impossible.

A second model tried to refute these four, and could not for the executions that they describe. Two are narrower than their tests. The first bounds only protocols that take under 100 ms with all members, and
120 ms is within 20% of this one's 142, so it shows that the bound conflicts with low latency. The third allows 65% where host 1 gets 28%, so the rest is open.

## The fix costs more than the bug

**`onset_of_filler_stays_within_the_bound`.** The first bytes of filler equal an honest burst at two members, so only a limit on all new load prevents the delay.

| Largest spare fraction | p99 at the onset (bound: 168 ms) | One honest message of 2 MiB |
|---|---|---|
| 1, as now | 198 ms | 0.73 s |
| 0.25 | 189 ms | 1.04 s |
| 0.15 | 183 ms | 1.55 s |
| 0.05 | 159 ms | 4.11 s |

From 3 s after the onset, p99 is 161 ms as it is.

**`admits_a_load_of_half_of_the_deduplication_table_until_a_burst_has_expired`.** The figures predate the [fix for the first 15 s](withheld-table-room-refuses-steady-load.md). Entries stay until they expire, so whatever a burst is given is missing later. The replies are `busy`, as promised for an overload.

| Room that admission holds back | Burst admitted | Refused in the first 15 s | Refused in the next 80 s |
|---|---|---|---|
| A quarter, as now | 2,664 | 38 | 1,044 |
| A third | 2,379 | 3 | 863 |
| Half | 1,579 | 0 | 360 |

Half refuses nothing in those 15 s, but refuses more messages in total and does not remove the later refusals.
Releasing the quarter at a constant rate, one table per lifetime, leaves 2 refusals in those 15 s and none in the next 20 s. It then refuses everything for 40 s, and 1,034 messages in all against 1,106. It was not kept.
No schedule of releases helps: the burst's 2,664 entries and the later load's 1,900 per lifetime exceed the table of 4,000.

**The two tests of a starving leader.** Its large messages switch recoding off, and p99 is 663 ms, or 1,109 with distant colluders, against a bound of 315. Requiring measured queues
for that switch gives 622 and 980 ms. Recoding under any load gives 326 and 580 ms, which still fails, and lets `f` members add traffic to full links under an honest leader.

**`replaces_a_leader_that_holds_every_lane_at_the_overdue_rate`.** A correct leader can hold the new load of fewer than half of the members at the least spare rate, 533 kB/s for all of them, and a hostile
one can imitate the late commits that justify it. The test's leader stays below even that. A check like `BulkWait` for the main lane would raise the
floor only two to four times, and one timely batch would restart it, since admission keeps a throttled lane's queue short.
A deficit that never restarts would avoid that, but the leader can pay it with its colluders' filler. A lane is then owed only its share of 533 kB/s:
41 kB/s at 13 members and 13 kB/s at 40, against the 30 kB/s of the test. Only a higher least spare rate would help, and twice that rate already takes p99 to 160 ms in the table above.
That deficit was then built, with `1 / n` of the least spare rate and a tolerance of three batches. It passes the test. The same leader, at 34 kB/s per lane, lasts 24 s with 13 members, and is still there after 40 s with 22.
A correct leader guarantees only half of that share while every bulk lane waits too, and half would miss it at 13 members as well. So it adds a ground for accusing honest leaders and protects only small groups, and was not kept.
