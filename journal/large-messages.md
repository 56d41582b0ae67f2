# Large messages and one busy entry replica

## The problem

A lane's owner sent each batch to every member. One 2 MiB message is then 82 MB at n = 40, and a lane's rate is capped
at `uplink / (n - 1)`: 0.96 MB/s at 300 Mbit/s, under half of the reference load. The first two tables show both effects.

## Options

| Design | Commit | Mechanism |
|---|---|---|
| Direct | `68e3286` | The owner pushes every batch to every member |
| Chunk relay | `7f3b8ca`, reverted by `3034a83` | The owner sends each batch to one or two members (`RELAY_COPY_COUNT`), which verify it and forward it to all. A receiver fetches gaps |
| Reed-Solomon | `c1ca263`, kept | One shard per member, any three fifths of which restore a run of up to 512 KiB |

The two relayed designs share the rule for when to relay, the relays' budgets and the fallback to direct pushes.

## Simulator

100 ms round trips, 4,000 messages/s, one seed; processing takes no time. "Silent" and "withholding" are `f` members.

```sh
stockade-testbed simulate scenarios/large_messages.toml --control --set duration_s=14 \
    --set replicas=N --set network.bandwidth_mbit_per_s=B
```

Latency of the 2 MiB messages, median / maximum in ms, at about one a second:

| n, Mbit/s | Members | Direct | Relay, 2 copies | Reed-Solomon |
|---|---|---|---|---|
| 40, 1000 | honest | 926 / 972 | 408 / 443 | 398 / 446 |
| | silent | 746 / 781 | 407 / 428 | 404 / 432 |
| | withholding | 943 / 1,055 | 408 / 446 | 399 / 423 |
| 40, 300 | honest | 1,745 / 3,126 | 556 / 1,819 | 486 / 1,129 |
| | silent | 1,602 / 2,666 | 529 / 814 | 489 / 573 |
| | withholding | 1,776 / 3,355 | 660 / 1,227 | 487 / 1,686 |
| 13, 1000 | honest | 510 / 546 | 400 / 438 | 396 / 438 |
| | silent | 441 / 478 | 400 / 438 | 398 / 438 |
| | withholding | 512 / 524 | 399 / 437 | 395 / 433 |
| 13, 300 | honest | 953 / 1,000 | 486 / 557 | 482 / 541 |
| | silent | 760 / 794 | 487 / 558 | 497 / 559 |
| | withholding | 946 / 1,039 | 517 / 851 | 484 / 556 |

With one copy, chunk relay at n = 40 and 1 Gbit/s took 402 / 430 ms among honest members and 953 / 1,293 ms with
withholding. Two copies look better above than they are: the copies go half the member list apart and the hostile ids
are adjacent, so both are rarely withheld. Hostile members that are half a list apart were not run.

The small messages' p99 was 260 to 265 ms in every row except n = 40 at 300 Mbit/s, against 260 ms without large
messages. There it was 637, 449 and 318 ms (direct), 638, 271 and 369 ms (relay), and 705, 265 and 264 ms
(Reed-Solomon); see "What went wrong".

`scenarios/hot_entry.toml` with `duration_s=7` puts 96% of the load on one replica; the simulator's clients do not move.
p50 / p99 in ms, and the most that a member sends in MB/s:

| n, Mbit/s | Members | Direct | Relay, 2 copies | Reed-Solomon |
|---|---|---|---|---|
| 40, 300 | honest | over half unsaved | 266 / 546, 28 | 243 / 262, 10 |
| | silent | 3,183 / unsaved | 265 / 288, 27 | 245 / 265, 8 |
| | withholding | over half unsaved | 253 / 283, 36 | 241 / 261, 10 |
| 40, 1000 | honest | 252 / 275, 83 | 250 / 270, 26 | 248 / 269, 23 |
| 13, 300 | honest | 253 / 273, 26 | 248 / 268, 15 | 247 / 267, 9 |
| 13, 1000 | honest | 239 / 260, 26 | not relayed | not dispersed |

At n = 13, direct and Reed-Solomon under other conditions:

| Condition | Direct, honest | Direct, withholding | Reed-Solomon, honest | Reed-Solomon, withholding |
|---|---|---|---|---|
| 2 MiB, 1 Gbit/s, 1% loss (median / maximum) | 673 / 726 | 626 / 806 | 604 / 623 | 605 / 646 |
| Busy entry, 300 Mbit/s, 1% loss (p50 / p99) | 445 / 514 | 439 / 513 | 422 / 508 | 470 / 570 |
| Busy entry, 300 Mbit/s, regions 70 to 220 ms apart (p50 / p99) | 273 / 294 | 273 / 294 | 262 / 283 | 263 / 285 |

A busy lane under loss was slow in both designs. It traveled on streams without parity, so most batches waited for a
retransmission; see "A busy lane under loss".

## Real processes

n = 13 on a loaded machine. The testbed marked all runs but the first busy-entry one invalid (emulator lateness or CPU
pressure), so they show that the design works, not its speed. n = 40 and direct pushes were not run.

| Run | Honest | Withholding |
|---|---|---|
| 2 MiB at 1 Gbit/s among 1,000 messages/s, 8 messages | 442 to 861 ms | 496 to 1,909 ms |
| The same again, 10 messages | 437 to 519 ms | 492 to 722 ms |
| Busy entry at 300 Mbit/s, p50 / p99, no busy reply | 257 / 309 ms | 262 / 315 ms |

## The choice

Reed-Solomon is as fast as chunk relay at best and is hardly affected by which `f` members withhold. It also spreads each run
evenly, whereas a relay of whole batches sends 39 × 60 KiB at once and the owner chooses who pays.

Its costs: every member receives and sends 5/3 of the data, so it is used only where a direct push is the bottleneck and
the group's traffic is below a quarter of the uplink. Coding runs on the event-loop thread, and the library allocates
8 MiB of tables at first use. A member that disperses its main lane is not reported for skipping members, since a
late shard cannot be told from an omission. It still takes the certified path if it delays votes
([attacks](attacks.md)).

The manifest needs no signature or Merkle proof, because every receiver is also a relay and gets it on the owner's link.
A busy main lane costs no latency, because the leader gets a direct copy and the shards' two hops end when the proposal
arrives. Putting such a lane on the certified path would have been simpler; that path costs about 80 ms
([lane designs](lane-designs.md)).

## A busy lane under loss

Parity was off for a lane with a quarter of its window unordered, which 2 MB/s reaches, and shards never had it. One lost packet of
a manifest also held back the next three runs on its stream. While the group is lightly loaded, the leader's copy and a main lane's
shards now travel as protected datagrams. The owner's shard goes on the stream as well: a member without the manifest has to fetch, and
at n = 40 that would by calculation happen once a second. Datagrams can reorder runs, so a relay remembers its last eight ranges
instead of one offset.

| `hot_entry.toml`, 1% loss, 300 Mbit/s, `f` withholding; p50 / p99 in ms | Before | After, with the drain attack below |
|---|---|---|
| Simulator, n = 13 | 470 / 570 | 246 / 267 |
| Simulator, n = 40 | not run | 252 / 274 |
| Real, n = 13, one run of 14 s, invalid for other processes' CPU pressure | not run | 255 / 277 |

At n = 40 on real processes (one run, 79% of the machine busy), each second had a p50 of about 276 ms and a p99 of about 305 ms until the
drain attack began. Two seconds later the leader went quiet briefly, and the p50 then stayed at 600 to 700 ms for the last four seconds, with
9,500 queue drops in the emulator and clients hedging. Two earlier runs on a busier machine had p99s of 1.1 s and 5.5 s. The simulator (n = 19) recovers from a pause of
the leader within a second, so the transport's pacing, parity ending on congested links, or the hedges are the likely cause. This is not solved.

**The start of a busy lane** put it on the certified path for 20 s, which costs 120 ms, in 4 of 12 simulated runs (n = 10, 120 Mbit/s, 1% loss; four seeds on
three builds). Switching to dispersal after a tenth of a second of the direct budget, instead of that plus two full batches per member, left 3 of 12 seeds. Idle links
had not yet shown their loss, so the first shards had no parity; parity for the first 2 s left 1 of 18. In that one, the first direct batch was late
at four of nine members. A threefold allowance for datagrams gained nothing.

Fragments of large messages stay on paced streams: 3.5 MB of datagrams would delay a member's votes by 93 ms at 300 Mbit/s.

## Draining the forwarding budget

All owners shared 200 runs a second, and a run can span a few bytes, so colluders could spend them at no cost and leave a busy
honest lane its own 3. This was found by reading; the old budget was not run against the new `hostile_dispersal` strategy.
Equal shares among active owners would give 14 runs a second, where a busy lane needs 25 to 50. Now each 12 KiB that a member restores
pays for one more run of that owner, and the shared rate is 60. The shared bytes can still be spent, but only with lane credit, so
with as much ordered filler; a quarter of the uplink in filler turns dispersal off in any case.

## 2 MiB messages on real processes

One run of 16 s each, `f` withholding, on a machine whose other cores were busy, so the testbed marked them invalid.

| n, Mbit/s, loss | 9 to 14 large messages, min / median / max in ms | Small messages' p99 |
|---|---|---|
| 13, 1000, 0 | 555 / 655 / 918 | 281 ms |
| 13, 300, 1% | 843 / 1,116 / 1,468 | 293 ms |
| 40, 1000, 0 | 532 / 642 / 714 | 359 ms |

At n = 40 the small messages miss the limit of 20%, with the machine 75% busy. Before the emulator used segmentation offload, an all-honest run had
a p99 of 627 ms at 88%. One message makes 1,560 flows of 90 kB at once, about 100,000 packets through one emulator, so these runs probably measure the machine.

## What went wrong

- At n = 40 and 300 Mbit/s all three designs lost their leader once in the honest run. The first guess was that a cluster
  of large messages turned dispersal off. A five-second average of the group's traffic (`58b91ad`) left that run unchanged.
- The trace showed the leader's blocks 110 to 150 ms apart just after a few members had requested a batch from it.
  Such requests turn on the leader's backup pushes, and every lane for every member is more than 300 Mbit/s can carry.
- Requests for fragments no longer turn them on (`1b66fe6`). The withholding run then had a small-message p99 of 264 ms
  and large messages of 496 / 554 ms; an earlier build, which lacked other merged changes too, had 638 ms and 488 / 1,022 ms. The honest
  run stayed at 706 ms, since there nine members requested a batch of the leader's main lane.
- With `f1b0cdc`, which ends needless backup pushes, and `eabbe55`, the honest run keeps its leader: the small messages' p99
  is 302 ms (334 ms at the worst entry replica), and large messages take 489 / 554 ms. Why the leader's batch was late is
  not known. The other two designs were not run again, so the tables' maxima for this row include the view change.
