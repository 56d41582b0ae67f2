# Spare symbols ignored the loss

**Found** by a model tester on real processes: with 13 members, four silent and 5% loss, five honest leaders were replaced in 14 s.

The [layout](../packets-per-block.md) shrinks symbols to the body, which left exactly the spare symbols for 1% loss. The earlier layout had tolerated about 3% through its
rounding. Each repair delays a block by a round trip while `f` members are silent, and the members hold that against the leader.

The leader now codes for the `f + 1`-th highest loss of its links, from 1 to 7%, and states it in the byte that had the packet size. Up to 1.25% nothing changes.
The symbol credit and buffers are sized for the worst profile.

Simulated for 14 s, with 13 members, four silent and 2,000 messages/s:

| Loss | Earlier layout: p99, ms; repairs | Fixed 1%: p99; repairs; leaders replaced | Adaptive: p99; repairs |
|---|---|---|---|
| 2% | 260; 0 | 260; 0; 0 | 258; 0 |
| 3% | 260; 0 | 506; 40; 2 | 258; 0 |
| 5% | 500; 63 | 770; 482; 6 | 352; 0 |

Keeping the symbols at their longest was not built: it adds bytes on every network, and gains nothing for a body that fills them.

The leader measures only its own links, over about 1,000 packets. Loss that begins suddenly causes repairs for some seconds, and loss only between relays still does. The simulator
states the loss without that delay.

Test: `three_percent_loss_beside_f_silent_members_causes_few_repairs_and_no_view_change`.
