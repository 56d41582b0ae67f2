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

On real processes, a reinstated member took 18.7 s to vote again, because it rejoins after the reinstatement and two earlier
rejoins had emptied the bucket. An operator change now refills it. Voting directly in the new incarnation would save the
second epoch, but a member is usually reinstated after a stale disk, which is when it must not trust its signing state.

## The pause

With 7 processes on loopback at 4,000 messages/s, p99 rose from about 60 ms to about 190 ms in most seconds that contained an
epoch change, although a one-way delay there is nearly zero. The first guess, a stale epoch list in the API, was wrong: block
timestamps showed the gap between the closing block and the next. The code had two races. A member that finalized the closing
block dropped its own commit vote if that was not sent yet, and a member that was slightly behind dropped the next epoch's first
proposal. A member without a certificate waited for a history request, which starts after 100 ms.

Each member now sends the closing certificate to those still in the old epoch, and the receiver enters the next epoch before
it reads the next frame. The two parts were not measured separately. Twelve operator changes per run, on a loaded machine:

| Version | Stopped members | Gap after the closing block | p99 of the run |
|---|---|---|---|
| before | 0 | 25 ms six times, 74 to 115 ms six times | 161 ms |
| after | 0 | 25 ms, the block interval, twelve times | 57 ms |
| after, two runs | 2 | 25 ms twelve times | 58 and 59 ms |

Both runs of the old version with two stopped members were aborted, because `member propose` had read an outdated epoch from
the members that were behind.

The simulator did not show the races: with 4 of 13 silent and a round trip of 100 ms, the slowest message of a run with one
epoch change took 416 to 429 ms before and 415 to 429 ms after (8 seeds), and 411 to 444 ms with 1% loss. At 40 members with 13
silent it took 420 to 427 ms (5 seeds, before). There, a member's own vote is ready long before the others' arrive.

The closing block was empty at that time. It now carries a cut; [leader changes](leader-changes.md) has the gain, and the
options for removing the rest of the pause.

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
