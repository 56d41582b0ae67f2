# A leader omitted the large messages of all members, and stayed

Found by a model's reading of the code, and confirmed in the simulator.

**Cause.** The leader's claim that lanes wait for its budget restarted the timer of a large message, without a limit and even if its blocks were empty.

**Fix.** A correct leader divides at least the least spare rate fairly among the waiting lanes. `BulkWait` adds up that rate, and accepts the claim only while ordered bytes
account for it. Each lane counts up to the most that fair queueing can give it before the message's turn.

**Cost.** One offset per lane while a large message waits.

**Still open.** The bound is the worst case of a correct leader, since one honest accuser and `f` hostile ones replace a leader. It is about 17 s at light load,
4 minutes at 13 loaded members, and 15 minutes if four colluders add large messages. A correct leader at the least spare rate really needs minutes
behind `f` members' filler. The bound is loose in counting established load as spare, which a voter cannot exclude: a restarted leader knows no established load.

**Second attempt, not kept.** The limit per lane was lowered in the simulator, with 600 kB/s of small messages and one omitted message of 40 kB per member.

| Limit per lane, without the ordered large messages | Leader replaced, 4 members | 13 members |
|---|---|---|
| 8.6 MB, about as now | 31 s | Not within 60 s |
| 4.5 MB: the own turns count with their real sizes | 23 s | Not within 60 s |
| 0.2 MB: no allowance for fragments that travel ahead either | 16 s | 20 s |

The second row is still minutes. The third passes the test, but holds only for a message of one fragment, which never waits for room to travel ahead. For a larger one, `f` members' unordered fragments could
get a correct leader accused. That did not happen in two runs with `f` fillers, in which a correct leader took 5 s (7 members) and 12 s (13) for 2 MiB, but they were not the worst case.
A bound that does not grow with the load needs a scheduler that reserves a rate for large messages. It cannot come out of the least spare rate, on which the other checks of the leader rely.
No check by voters alone gets below the wait that a correct leader can cause: at the least spare rate with every lane waiting, 2 MiB take 51 s at 13 members and 157 s at 40.

**Third attempt, not kept.** The leader gave the oldest large message 533 kB/s on top of its budget, and always left it room to travel. Voters then counted no main lane, one window per
bulk lane, and `f + 1` windows for messages that travel and are never ordered. That passes the test: the leader is replaced after 16 s with 4 members, also for 2 MiB, and after 30 s with 13.
But filler of large messages gets the same rate, under an honest leader. These are the p99 of small messages beside `f` such fillers, with a capacity of 36% of the uplink:

| Members, uplink | All honest | Filler, as now | With the reserved rate |
|---|---|---|---|
| 7, 100 Mbit/s | 139 ms | 157 ms | 173 ms, which breaks the bound |
| 7, 48 Mbit/s | 141 ms | 177 ms | 204 ms |
| 13, 48 Mbit/s | 151 ms | 186 ms | 204 ms |

Filler needs no leadership, and a hostile leader could still delay each large message by nearly those 30 s. A quarter of the rate is computed to take 44 s in the test.

**Tests.** `replaces_a_leader_that_omits_the_large_messages_of_all_members`, `each_lane_excuses_a_finite_wait` and
`no_member_accuses_an_honest_leader_whose_large_messages_wait_behind_filler`.
`replaces_a_leader_that_omits_large_messages_under_load_within_20_seconds` is expected to fail.

**Later.** `replaces_a_leader_that_omits_large_messages_under_load_within_20_seconds` is now an ordinary test, and passes.
