# Relays of overdue filler overload a slow leader

Open. In one run of `small_hosts` on one-core hosts, the leader of 40 members was 96% busy before 13 members began to send filler. It then received
21.9 MB/s, against about 12 MB/s at comparable hosts, and proposed 1 or 2 blocks per second. It led for 20 s more, and 43,000 messages were not saved.

**Cause.** When blocks are slow, the fillers' batches become overdue, and each filler shows a chain to all members. Each member relays each chain to the
leader, which usually holds those batches already, and repeats it after 800 ms. `OverdueBatches::handle_batch` spreads the relays over at most 800 ms
(400 ms for 30 kB), so that the leader's next proposal cancels most of them. With 450 ms between proposals, it cancels few. The rate limit is per owner,
so the relays grow with `f` times the member count. The fillers need only the correct code for this.

**Evidence.** Simulated, one seed: the tests below with `MEMBER_COUNT` = 40. The figures are MB of batches sent to the leader in 3 s, without parity.

| Leader | First copies | Resent by the owner | Relayed copies of filler | Relayed copies of honest lanes |
|---|---|---|---|---|
| Never paused | 4.4 | 0 | 0 | 0 |
| Paused for 150 of 200 ms | 7.0 | 0 | 8.5 | 0 |
| Paused for 300 of 350 ms | 8.4 | 1.7 | 37.7 | 4.1 |
| Paused for 400 of 450 ms | 5.4 | 1.8 | 33.5 | 0 |
| The same, with option 1 | 6.1 | 2.2 | 9.4 | 0 |

The 11 MB/s of relays match the excess on the real host. There, each filler's host sent 1.3 to 4.5 MB/s more than before, which fits chains sent to all
members, and 11 warnings said that the leader omitted a relayed batch. Frames were not counted by kind on the real hosts. Receiving takes no simulated
time, so it is only inferred that the relays slow the leader further.

**A second source.** When the simulated leader instead read batches at 4 to 12 MB/s and statuses at once, the fillers resent 6 to 9 MB of queued batches in
the first second, and the leader was replaced in the next. `Credit::receive_grant` counts queued frames as spent, so their credit can be granted again.
The share of that rule was not measured.

**Options.** None is applied.

1. Pace all relays of a member together, at one full chain per `OVERDUE_INTERVAL`. A prototype removed 72% of the relayed bytes, and still failed the test.
   It lets `f` fillers delay the relay of a censored honest chain by up to `f` intervals, unless the order of relays prevents that.
2. Proposed: a member relays only the chain's last signed header, and sends the batches if the leader answers that it lacks them. The omission timer starts
   at the header, and allows one more round trip after such an answer. A leader that holds the batches then receives none again. It needs a new frame, and was not built.

**Tests.** `slow_leader_receives_at_most_twice_the_distinct_batch_bytes` is expected to fail. `punctual_leader_receives_at_most_twice_the_distinct_batch_bytes` passes.
