# Limiting a lane that bypasses admission

## Problem

Admission runs only at the entry replica. A hostile member skips it and orders forged messages at its full share of the
capacity, and every service must then verify and reject each one. The services know who did it, since a block names each
message's entry replica, but could not act on it.

## Options

| Question | Option | Outcome |
|---|---|---|
| How a service reports | A call on the artifact socket | Needs a second socket, and the report has no block: a replay after a crash would report old messages as new |
| | A field of the reply to `ApplyBlock` | **Chosen.** The complaint gets the block's timestamp and epoch, so a replay is harmless |
| What the Python library reports | Run `admit_payload` again on each rejected message | Doubles the signature checks for double spends, and reports honest members if admission reads a clock |
| | A distinct exception | **Chosen.** The author decides what holds in every state |
| Which class | `statistical`, with a demotion | A demotion lasts 20 s, takes one of the `f` slots that protect leadership, and would mix with complaints of a paused honest member |
| | A class of its own | **Chosen** |
| Where the state is | A new map of limits in `Governance` | Changes the checkpoint's encoding, and with it every snapshot's digest |
| | The tallies themselves | **Chosen.** A member is limited while `c` unexpired complaints exist. The stored encoding is unchanged |
| Who enforces | Voters reject blocks beyond the share | A new safety rule, whose input differs between the blocks in flight |
| | The leader truncates the lane's queue | **Chosen.** A hostile leader can already fill its blocks, so voters would gain nothing |

The share is 8 KiB/s per lane. It must carry the owner's probes (2 KiB/s) and its 16 KiB records, or the member could not
be ready or approve a change. With 13 limited members it lets through at most 416 small messages per second. The lifetime is
5 minutes: with 2 minutes, 27 members renewing 13 complaints would order 6 records per second; with 5 they order 2.3.

At most `f` members are limited. If all services share a bug, the group therefore keeps two thirds of its entry replicas.

The overdue path had to exempt limited owners. Otherwise an owner shows a full batch to all members every 800 ms, and
either gets 75 KB/s or has each honest leader replaced. The cost: a hostile leader can omit a limited lane entirely.

## Measured

Seven processes on loopback, five with the key-value service. Two had no service, and were built without the replica's own
`busy` rule, so only the leader limited them. Each had three clients sending invalid 5 kB messages and one sending 200 kB.

| Period | Ordered bytes/s of each of the two |
|---|---|
| First 3 s, in which the reports were ordered | 374,000 and 451,000 |
| The following 27 s | 6,200 to 12,300, and one 200 kB message each (the bulk lane's share of 24 s) |

No view changed, no member suspected the leader when sampled, and all 697 messages of an honest client were saved.

## What went wrong

I judged that new record kinds could not change the replay of a log of release 0.1. They can. That release ordered any
bytes as a record and ignored what it could not decode. A member could plant 64 service complaints with bad signatures, which
this release charges to its budget of checks, and so refuses a rejoin that the old release had adopted. A replica that
syncs across that block stops for good. New kinds now count only from batches with a start id, which release 0.1 never ordered.

A rejoin starts a new incarnation, which voids the complaints and lifts the limit. Keeping them would have made the
certificate unverifiable. The next forged message restores the limit, and the rejoin backoff grows to 640 s.

## Removals without the rate limit

Automatic epoch changes are limited to one per 30 s, so the second and third of three flooders kept counting toward the quorum
for 30 s. The removal budget already bounds removals, but dropping the limit would replay old logs differently. An unsigned
`RemovalRequest` record therefore lifts it, and is valid only while a removal waits. Four removals in turn now take 2 s each.
