# Admitting mixed lifetimes to the deduplication table

## Problem

[The first release rule](table-release.md) compared a member's entries with one line, from its share `S` now to `S / 8` after the average lifetime of the last 256 offers.
That is right for one lifetime and one client. Model testers found these faults, the last two by reading:

| Load | Result |
|---|---|
| Short lifetimes after long ones | The entries beyond the line's end could take only `S / 8`, so nothing was admitted for up to two minutes, with the table 15% full |
| A light client beside a greedy one | Precedence scaled the remainder, which the greedy client took to zero. An offer also moved the average, and so caused its own refusal |
| Long lifetimes at other members | They counted eightfold against the share |
| A batch with one common expiry | It got `S / 8` in all, since the line's end moved with it |

## Derivation

Let `N(T)` be the member's entries that are live at the future second `T`. The only real constraint is `N(T) <= S` for every `T`. A message raises `N(T)` for all `T` up to its expiry, and nothing lowers it.
So each second has its own stock, `room(T) = S - N(T)`, which must last until `T`. Releasing it at the rate `room(T) / (T - now)` does so exactly. That gives one token bucket per second,
and a message takes a token from each second in which it is live. No lifetime is estimated.

- **No overflow.** Tokens never exceed the room.
- **No stop.** Every second with room has a positive rate.
- **Every sustainable mix passes.** With rates `r_i` and lifetimes `L_i` that fill `S`, the room at distance `t` is `sum(r_i * min(t, L_i))`. Divided by `t`, that is at least the sum of the rates with `L_i >= t`, which are all that take those tokens.
- **Bursts.** A bucket holds at most `S / 8`, and half of its room. One lifetime then gets `S / 8` at once and 7/8 of the sustainable rate afterwards, as before. Bursts with different lifetimes share the buckets, and so the eighth.
- **Precedence.** The heaviest client leaves `S / 64` tokens in every bucket. That is a stock, and not a part of the remainder: what light clients take from it is refilled before the heaviest gets anything.

`S` depends on the other members. Its *current* value follows from their entries: the reserve, and as many pooled entries as remain free. Light clients may go on to 5/4 of that, which delivery still accepts. Its *projected* value assumes that each continues at its pace, up to an equal share.
By Little's law the pace is the sum of the lifetimes that a member adds per second, which the table counts. A member above its projected share still gets an eighth of its part of the current room, so a forecast never stops it.

## Options

Only the last was built. The others failed by calculation.

| Option | Result |
|---|---|
| Keep the line, and subtract the entries that outlast it | A common expiry still stops at `S / 8`. Bursts with falling lifetimes each take an eighth of the rest, and fill the share at once |
| One fixed line up to `max_lifetime_ms` | It has no state, but a burst with the default lifetime takes 85% of the share, and leaves a seventh of the sustainable rate |
| A line up to the longest live lifetime | When that entry expires, the line falls below the others, and admission stops |
| One token bucket, at the least `room(T) / (T - now)` of the message's lifetime | A steady mix of 30 s and 150 s gets only 80% of the share |
| **One bucket per second** | 8 bytes per second of `max_lifetime_ms`, and two passes over a message's seconds |

## What failed

The model in `dedup/allowance/tests.rs` has 4 to 16 members that see each other's messages 100 to 400 ms late, and checks the table against plain counts.

| Step | Result |
|---|---|
| A quarter of the room beyond the projection | 13 members overshot together, and one second had 6,058 of 8,087 messages. With the next change, a sixth and an eighth both keep 85% |
| A margin of 5/4 on the others' paces | Members within their reserves were projected into the pool, and a load of 92% of the share was refused. 8/7 is what a member lacks after a burst |
| One count of admissions between updates, against the minimum over the seconds | Constant time per message, but a burst of short lifetimes hid the tokens of longer ones. Light clients were refused beside free room in 34 of 1,000 random mixes |
| Every fall of the projected share took tokens, so that a burst counts against the smaller share | With shares of 270 entries the paces are noisy, and only 1,145 of about 1,700 messages were admitted. Only a fall below the recent minimum counts now |
| The current share as the light clients' limit too | What 12 other members add lowers it sixfold, which outran the stock of `S / 64`. Light clients were refused in 7 of 400 random mixes, for up to 7 s |

## What remains

A member may hold only about as much of the pool as is free. If it has filled its share alone and others then take the pool quickly, it admits nothing until some of its entries expire.
In 2 of 400 random mixes, with up to 19 heavy clients each, that refused one or two light messages. The other members admit meanwhile.
The same holds for all members while the table has more entries than a lowered `max_live_messages`.
