# The declared memory cap, and the memory under overload

**Problem.** `config check` declared 1,165 MiB for 40 members; the target is 768. Most terms were a per-member bound times
the members. Reading each term against the code, and then a heap profile, also showed that the sum was no upper bound.

## What the sum missed

| Omission | Size | Remedy |
|---|---|---|
| A decoded batch has a `Message` of 72 bytes per message, beside a charge of at least 256 | 28% of all batches | Counted |
| An own batch keeps the submitted messages beside its encoding | One lane window | Counted |
| A stream reader's buffer doubled, and the limit counted its length | Up to 5.75 MiB per hostile member | Pieces of 64 KiB, counted by capacity |
| The API holds the events that it has taken while the queue fills again | The queue once more | Counted |
| Bodies behind a lacking one | 216 MiB measured, 470 calculated, against 60 | See below |

Still outside the sum: frames on their way to correct members, which drain; service artifacts; the batches that a start reads.

## Changes

| Term, MiB | Before | After | Change | Cost |
|---|---|---|---|---|
| Lanes | 380 | 212 | The leader's lanes share one limit | A batch that is evicted waits for its resend |
| Deduplication | 91 | 64 | Entries in a vector, with 4-byte slots in the hash table | Not measured; a hit reads one more cache line |
| Transport | 291 | 229 | A link queues one largest frame, not two. Incomplete frames and unread data share a limit | One copy of frames above 640 KiB |
| Queues | 120 | 64 | 4 MiB of events, more at a higher capacity. No service, no service buffers | None seen: at 90,000 messages/s on a starved machine, all 23 pauses were for storage |
| API | 218 | 120 | An HTTP/2 connection pays for its window from the budget of its streams. 16 MiB of unsent responses | About 240 gRPC connections per client instead of 512 |
| Total, with a base of 64 | 1,165 | 755 | | 787 with a service |

**The leader's lanes.** Options, by reasoning alone:

- *Refuse beyond an assured share while a pool is full.* `f` members keep the pool full, so correct lanes never get more than the share.
- *Admit while a lane holds less than is free.* Members that fill in turn leave half of the rest each, so nothing is free.
- *Evict from the largest lane.* Fair for main lanes, but 40 bulk lanes would each keep part of a message and none would complete.
- *Chosen:* evict from the largest main lane down to 512 KiB, then from the bulk lane that has waited least. The limit holds `f + 1`
  bulk windows, so the oldest correct message completes.

**Rejected for the transport:** a pool of large frames for all links. Hostile members fill it by requesting history and not
acknowledging it, and then catch-up stalls. Closing the link that holds most closes a correct one.

**The goal of 384 MiB is not near.** Hostile members' incomplete and unacknowledged frames (200 MiB) follow from the largest frame, which is
a lane window. It would take history entries that can be split, and a size limit per request.

## Measured memory

22 replicas at 100 ms, seven of them fillers with 200-byte messages, and 40 to 160 MB/s of 2 MiB messages spread over the others; a
32-core VM at a load of 50 to 70. Single runs of 20 to 24 s.

| Build | Leader, MiB | Worst other replica | Typical |
|---|---|---|---|
| The changes above, with a lane limit of 2 s of the capacity | 257; 272 | 377 | 200 |
| A limit of 1 s, and evictable bodies | 196 | 170 | 150 |

The first guess for the 377 MiB was the allocator's purge delay. A wrapper around the allocator that samples a backtrace per 512 KiB
showed live data instead. A replica that lacks one body still decodes the later ones, certificates put up to 96 of them into its pipeline,
and a resolved body is never evicted. Behind a lacking body, only a voter's limit is now resolved.

In the second run, replicas with a purge delay of 1 s instead of 60 peaked 25 MiB lower; disabling huge pages changed nothing.

With 40 replicas and 13 fillers for 30 s, the leader had 224 MiB and most others 150 to 170. Two had 196 and 214, and one 254; that one was behind,
and the disk had filled up. The margin to 256 MiB is thus thin. The deduplication table was under half full, and no run lasted 30 minutes.

**Not solved.** Large messages skip the entry replica's delay rule, so each entry queues up to 18 MiB. In these runs admitted messages
took 5 s at p99, 25 to 36 passed a timeout of 12 s, and `busy` took 2 to 3 s.

## A reserve in the deduplication table

A full table admits only what expires, so after a burst the steady load had no slack for a whole lifetime. Reserving room for the
offered rate cannot work, because clients throttle before the replica sees it. Admission now leaves a quarter of the room that the
member had over the last 32 s, which a lasting load gets gradually.

| `load_after_full_table.toml`, one run each | Saved/s in the burst | Saved/s at 30 to 35 s; 35 to 40 s | Refused after it |
|---|---|---|---|
| Before | 11,233 | 1,751; 2,331 | 9,525 |
| With the reserve | 7,528 | 2,308; 3,008 | 3,327 |

The scenario still fails. It expects 3,000 messages/s from 30 s on, and its first entries are freed at 31 s.

## Growth in a soak

In a model tester's 40 minutes of `mixed_attack` with seven members, one RSS grew 1.12 times. A repeat of 16 minutes, with `slow_reader` again from half time, showed no growth:
the five honest replicas peaked at 79 to 85 MiB in the second quarter, and at 71 to 75 in the last. One replica's peaks of consecutive two minutes differed by over 20%, so the
limit of 1.10 is within that noise. The shorter run does not exclude a slow leak.

A run of 70 minutes at `5c69f9f2` had 13 members that kept 70 s, and 2,000 messages/s. It was invalid for its latencies, at 36% CPU pressure. The table has the highest RSS of any honest member, sampled every 14 s.

| Minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | 60 to 70 |
|---|---|---|---|---|---|---|---|
| Median, MiB | 122 | 125 | 123 | 130 | 135 | 140 | 135 |
| Lowest | 31 | 118 | 117 | 116 | 129 | 129 | 129 |
| Highest | 142 | 139 | 134 | 148 | 148 | 145 | 145 |

RSS was level for 34 minutes, rose by about 13 MiB within six in which the machine was slow, and was level for the last 30. So it does not grow with the time or the 8.4 million messages.
That fits buffers that keep their largest size, but no heap profile was taken. One replica missed the limit of 1.10 by 39 kB.
