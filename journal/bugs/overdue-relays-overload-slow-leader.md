# Relays of overdue filler overload a slow leader

In one run of `small_hosts` on one-core hosts, the leader of 40 members was 96% busy before 13 members began to send filler. It then received
21.9 MB/s, against about 12 MB/s at comparable hosts, and proposed 1 or 2 blocks per second. It led for 20 s more, and 43,000 messages were not saved.

**Cause.** When blocks are slow, the fillers' batches become overdue, and each filler shows a chain to all members. Each member relayed each chain to the
leader, which usually held those batches already, and repeated it after 800 ms. `OverdueBatches::handle_batch` spread the relays over at most 800 ms
(400 ms for 30 kB), so that the leader's next proposal cancelled most of them. With 450 ms between proposals, it cancelled few. The rate limit is per owner,
so the relays grew with `f` times the member count. The fillers need only the correct code for this.

**Evidence.** Simulated, one seed: the tests of `leader_ingress.rs` with `MEMBER_COUNT` = 40. The figures are MB of batches sent to the leader in 3 s, without parity.

| Leader | First copies | Resent by the owner | Relayed copies of filler | Relayed copies of honest lanes |
|---|---|---|---|---|
| Never paused | 4.4 | 0 | 0 | 0 |
| Paused for 150 of 200 ms | 7.0 | 0 | 8.5 | 0 |
| Paused for 300 of 350 ms | 8.4 | 1.7 | 37.7 | 4.1 |
| Paused for 400 of 450 ms | 5.4 | 1.8 | 33.5 | 0 |
| The same, with one paced queue of relays | 6.1 | 2.2 | 9.4 | 0 |
| The same, with the fix | 6.6 | 0 | 1.0 | 0 |

The 11 MB/s of relays match the excess on the real host. There, each filler's host sent 1.3 to 4.5 MB/s more than before, which fits chains sent to all
members, and 11 warnings said that the leader omitted a relayed batch. Frames were not counted by kind on the real hosts. Receiving takes no simulated
time, so it is only inferred that the relays slow the leader further.

**Fix.** Three senders took the passing of time as evidence that the leader lacks a batch. Each now needs a frame from the leader, so a slow leader slows them.

1. A member [offers its chain](../../docs/protocol.md#overdue-chains), and the leader requests one copy of what it lacks.
2. An owner repeats a batch only while the leader's statuses arrive without acknowledging it, or 800 ms later.
3. An owner sends its backlog through the other members only while the leader has not acknowledged the lane's next batch. An honest leader that orders one chain per block looked like one that ignores the owner.

| 22 members, leader paused for 400 of 450 ms, MB in 3 s | First copies | Resent | Other copies |
|---|---|---|---|
| A first version of change 1 | 2.1 | 1.8 | 4.1 |
| With change 2, and forwarding only the batches above the acknowledged one | 2.9 | 0.4 | 2.3 |
| With changes 2 and 3 | 2.9 | 0 | 1.3 |

So offers alone failed the test: a trace showed that the other copies were then mostly forwarded backlog. What remains is mainly the owner's own chain, which it also shows the leader.

**Rejected.**

- One paced queue for all relays of a member removed 72% of the relayed bytes, and lets `f` fillers delay a censored chain by `f` intervals.
- Starting the timer at the offer, with an answer only from a leader that lacks the chain. That leader must request from every member, or the others suspect it. After a pause it reads all offers at once, and gets all copies again.
- A signed header in the offer. Every status carries such a signature, so it does not show that the owner called the batch overdue. The leader instead verifies its own copy.
- Taking the chain from the leader's collector when the offer arrives. The next block orders nothing else of that lane, so false offers would delay an honest lane's newer batches. It is taken just after a proposal, from what that left waiting.
- Rotating the requests among the offers. Colluders would get a third of them for ever; a count of expired requests ends that.

**Cost.** A leader that censors a first batch above 8 KiB is replaced later. With 7 members, round trips of 100 ms and a message of 30 kB, the receipt takes 1.39 s if the leader requests the chain
and 1.45 s if it ignores the offers. Smaller chains take the old path: the simulated `throttling_leader` with 13 members has the same figures as before.
A leader that acknowledges a lane's batches and omits them no longer gets its backlog through the other members, which it could already drop.

**Real processes.** 22 members in four regions, 2,000 messages/s, 7 fillers for 23 s, a block interval of 120 ms, and `max_round_trip_ms` = 1,500 so that the leader stays. The leader shared one core with 10 busy loops.
Both builds ran at the same time on a machine that was overloaded, so only the pairs compare. The fixed build lacked the count of expired requests.

| Four pairs of runs | Before | With the fix |
|---|---|---|
| p99 under filler, ms | 7,700; over 1% unsaved; 1,130; 4,293 | 4,227; 2,540; 733; 3,047 |
| Unsaved messages | 0; 13,738; 0; 0 | 0; 0; 0; 0 |
| The leader's highest ingress over 3 s after the onset, MB/s | 10.6; 12.6; 6.3; 8.8 | 6.5; 6.3; 5.3; 7.0 |

In two earlier pairs with 12 busy loops, run one after the other, p99 was 2,982 and 3,654 ms before. With the fix it was 1,106 ms once, and once 1,866 messages were not saved:
the leader was replaced, and its host could not carry the filler as a needed follower either.

**Credit is no second source.** `Credit::receive_grant` counts frames that are still queued as spent, so the window does not bound a leader's queue. It cannot tell them from lost frames, whose credit must return.
Each grant also takes tokens, so the rate stays within 5/4 of the allowance and the base rate. The copies came from the owner's timer, and the rule is unchanged.
Change 2 does not help a leader that sends statuses while it reads batches late. It gets at most three copies of a batch while its acknowledgement advances once a second; that case was not measured again.

**Tests.** `slow_leader_receives_at_most_twice_the_distinct_batch_bytes`, and `overdue_offers.rs` for lost offers and answers, forged copies, false offers and a censoring leader.
