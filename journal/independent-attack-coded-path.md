# An independent attempt to break the promises on the coded data path

This is a review by a model that had written none of the code; no person has checked it. It read the gossip, consensus,
replica, sync and accountability crates at `9bb82fc`, and then the protocol changes up to `b1a227b`, except for parts of the
fetcher. It looked for what `f` members with real keys can do outside the testbed's strategies, as in the
[first](independent-attack.md) and [second](independent-attack-2.md) attempts. Its attacks ran in the simulator or in unit
tests; **none was repeated on real processes.** Latencies are for round trips of 100 ms, where an honest group's p99 is
260 to 270 ms.

**Promise 2 does not hold against a hostile leader with colluders;** see [what remains](#what-remains).

## What held

No attack produced a fork, a lost or reordered saved message, a wrong negative answer, or a conviction of an honest
member. The only panic needed records that were planted before an upgrade. A random search let `f` members withhold
votes, symbols and responses per peer, lie in their statuses and send filler, on four geographies with 7 to 13 members.
It replaced an honest leader in 5 of 200 seeds after the first fixes. At `b1a227b` no seed changed the view or demoted an honest member.

## Findings that are fixed

The tests are in `crates/stockade-simulator/tests/simulator/`, unless a crate is named.

| Attack | Before | Fix | Test |
|---|---|---|---|
| Colluders withhold only their prepare votes from one member, which then never casts a commit vote | **An honest leader was demoted** for missing votes | Prepare votes count as voting | `framing.rs` |
| The same against the block pace | Three times the interval under an honest leader | The same | `framing.rs` |
| One relay of an overdue chain is lost, and `f` members accuse the leader | **The honest leader was replaced** | Relays are repeated on a stream, and paced | `framing.rs` |
| Near colluders answer but do not vote, so the quorum needs a distant member | **Honest leaders were replaced** up to view 14 in 60 s | The leader is timed until the block is held and prepared | `framing.rs` |
| A leader claims that its budget is spent, and acknowledges batches that it never got | **p99 of 5 s and 40% unsaved,** with no view change | The claim does not excuse service below an assured rate | `excused_delays.rs` |
| A leader delays its slices by 230 ms, which every lane takes for congestion | 564 ms, with no view change | Each block is sampled | `excused_delays.rs` |
| A leader excuses its delay with its own 2 MB message every 0.9 s | 1,281 ms | The excuse is limited; 372 ms remain | One-off run |
| A leader denies a member one body in 17, or sends it empty bodies | 561 and 413 ms there | A second episode keeps the member starved; at most 290 ms | `intermittent_starvation.rs` |
| Junk bodies spend a starved member's decoding budget | 451 ms there | Recoded bodies no longer depend on that budget | gossip: `recoded_bodies.rs` |
| One 60 kB batch of 4,500 empty messages is charged 1.15 MB | Voters stopped decoding: 948 ms, and the honest leader was accused | Such batches are discarded | `discarded_batches.rs` |
| Batches misstate their offset, or follow a gap | Decoded again and again: 87 MB allocated for 60 frames | They are no longer decoded | `discarded_batches.rs` |
| A lane sends 4,400 batches of one byte | 9 ms of the leader's time per block | 0.13 ms | Timed only |
| A fragment that no block orders stays at the head of a queue | The queue grew without bound, by a computed 1 MB/s | Ordered fragments behind it are dropped | consensus: `body_store.rs` |
| A member rejoins as often as allowed, every 49 s | 57 kB per epoch, a computed 200 MB a day | Epochs share their key table | `epoch_memory.rs` |
| A request names a long chain whose lowest batch is absent | Up to 4,600 lookups per lane, free of quota | The prefix is sent and charged | `request_cost.rs` |
| A header states an earlier view, or a proposal a skipped one | The header was prepared; the proposals filled the block store | Both are refused | `stated_views.rs` |
| Records of a new kind are planted while the group runs 0.1 | Governance differed on replay, and **a syncing replica panicked** | They are bound to values that 0.1 cannot have produced | accountability: `rejoin.rs` |

Two existing tests built batches that are now discarded, in `degraded_group.rs` and `hostile_lane.rs`. They now send the same
totals in regular batches.

Most of these have one of two causes. A rule excuses the leader or blames a member by a value that hostile members
control, such as their distance, their load or a flag in their status. Or work is done before it is charged.

## What remains

A leader can starve `f` members. If its colluders also withhold their commit votes, every certificate needs those members, so
the whole group runs at the speed of their repairs. Only they see a fault, and `f` accusations replace no leader. With 13
members at `b1a227b`, each row adds to the previous one:

| Attack | p50 | p99 |
|---|---|---|
| None | 240 ms | 262 ms |
| The leader and its colluders starve `f` members | 246 ms | 286 ms |
| They withhold their commit votes | 299 ms | 338 ms |
| The leader submits 500 kB every 0.9 s, which counts as heavy load and stops the recoding | 552 ms | 743 ms |
| The colluders seem 600 ms away, which lengthens the wait for slices | 1.3 s | **4.0 s** |

The last row lasted for a whole run of 60 s, with a p99 of 1.4 s at the other members and 5 s at the starved ones. It is the worst
case found, not a bound. To reproduce the table:

```sh
cargo test --profile simulation -p stockade-simulator --test simulator -- tolerated_leaders --ignored --nocapture
```

Two small changes were tried and dropped. Recoding until queues confirm the load gave 677 ms for 691 in the fourth case. Limiting a
starved member's wait to two quorum round trips gave a p50 of 0.9 s in the fifth, and the same p99. A fix probably has to let
the other members time the commit again, which replaced honest leaders on small hosts.

To the others, a leader that starves `f` members looks like an honest leader with `f` lying accusers. A second model tried to refute this, and could not for a
replacement that rests on accusations. The argument does not cover a leader that omits the large messages of all members, which a quorum can observe, nor
designs in which the victims need no leader for a block. It is thus no proof that the 20% bound is unreachable.

Also open, from one-off runs:

- With 7 members, one colluder that seems 500 ms away lets the leader delay all slices by 400 ms: 683 ms. With 13 members that
  leader was replaced. A first leader that seems 200 ms farther than the others holds 469 ms.
- `f` members that only claim to be starved raise the bytes of every honest member 1.57 times, with 13 and with 40 members.
- Hostile rejoins still add a computed 40 MB of epochs a day.

Suspected from reading, and not reproduced:

- A hostile learner's artifact adverts count toward the `f + 1` that vouch for an artifact.
- A lane limit can truncate an overdue chain within one tick, which could blame its honest owner.
- Unverified dissenting votes are forwarded, about 500 more frames a second with 40 members.
- Two batches with different start ids no longer prove a fork of a lane.
- Above the collectors' shared limit, an in-order batch can be decoded and evicted repeatedly.
