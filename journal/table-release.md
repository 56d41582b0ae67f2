# Releasing the deduplication table evenly

## Problem

Admission let a burst take three quarters of a member's share at once. Under lasting overload the table filled, almost nothing was
admitted until the burst expired, and the burst then repeated once per lifetime. A load of half the table was refused after a burst.

## Options

A share of `S` entries sustains `S / lifetime`. A burst of `B` leaves at most `(S - B) / lifetime` until it expires, so the burst and the lowest rate trade directly.

| Option | Result |
|---|---|
| A token bucket of depth `B` and rate `(S - B) / lifetime` | Not built: it also lowers the highest steady load by `B / S` |
| The entries that outlast any future moment leave room for 7/8 of the sustainable rate until then | Chosen. Steady load may fill the whole share |

The table already counts entries per member and second of expiry, so the rule needs no state of its own besides the typical lifetime.

## What failed

The figures are admitted messages per second from the unit test: 13 members, 260,000 entries, a lifetime of 30 s.

| Step | Active members | Lowest second, of the sustainable rate |
|---|---|---|
| The rule beside the old bound on unordered messages | 1 | 1,024 of 2,419. The bound shrank to zero with the member's own free share |
| The bound follows the pool's free entries | 1 | 1,969. An entry stays until the end of its second, so the horizon was a second short |
| Horizon corrected | 3 or 13 | 3,432 of 8,087. Each member claimed what all others had just earned |
| Other members count with an eighth more than their pace | 1, 3 and 13 | At least 85% in every second |

`S` depends on the other members' entries. Using their current counts would let all start at the pace of a lone member, so `project_share` uses their paces.

## Cost

A burst gets `busy` after an eighth of the share instead of three quarters: 250,000 messages of the default table, plus 56,000/s at the default lifetime.
The eighth returns once per lifetime under overload. `load_after_full_table` on real processes, on a busy machine, saved 5,442/s during its overload
and still ended 103 messages as refused after it, so it misses its expectation.
A second run refused 69, and saved only 2,460 to 3,370/s in the overload's last 6 s, against 4,840/s that the table sustains. The likely cause: the busiest member holds more than an equal share from
its steady load, so it admits nothing, while `project_share` counts its entries as permanent for the others.
