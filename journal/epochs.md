# Scheduling epoch changes

## Problem

An epoch change pauses ordering for about three one-way delays: 150 ms at a round trip of 100 ms. p99 allows 1% of
messages to be late, which is two such pauses in 30 s if nothing else is late. A member needs no quorum to cause one: it
can ask to rejoin, or get itself convicted. The options below were compared on paper, and the chosen rules are tested over
a simulated log.

## Rate limit

| Option | Outcome |
|---|---|
| Backoff per member only | 13 colluders each have a free first rejoin and a removal: 26 pauses. |
| A fixed 30 s between changes | An honest rejoin just after a removal waits 30 s, and counts as a fault meanwhile. |
| One token per 30 s, burst 2, removals only from a full bucket (chosen) | A removal is not urgent, since the member is already disconnected, so the second token is kept for rejoins. |

In the simulated log, 13 of 40 that equivocate 3 s apart are removed in 3 epochs. While 13 colluders ask to rejoin every
second, an honest request is adopted within 30 s. One member that asks continuously gets intervals of 5, 24, 30, 40, 80,
160 and 320 s.

A member in backoff could join an epoch change that happens anyway, at no cost in pauses. It does not, because each rejoin
erases the complaints about it. Operator changes are not limited, since they need a quorum.

## Replay protection for approvals

| Option | Outcome |
|---|---|
| An approval is valid in one epoch | Any rejoin cancels it, so one hostile member can block every change that takes operators longer than its backoff. |
| Remember the adopted proposals | Unbounded, and a proposal that never reached a quorum stays usable against a very different group. |
| Valid until the next operator change, for at most seven days (chosen) | One integer of state. Concurrent proposals cancel each other, which is right, since each preview assumed the old group. |

Keeping each approver's four newest approvals was the first idea for bounding the state. A colluder could replay an honest
member's old approvals to evict its new one. State is charged to the proposer instead: one open proposal each, replaced only
by a newer one.

## Rejoin requests

A request is valid in one epoch, and the first in the log stays. Letting a later request replace it would let colluders
swap two requests of a replica that restarted twice, indefinitely. The cost is that such a replica needs a second epoch
change.
