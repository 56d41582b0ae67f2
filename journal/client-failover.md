# Late members and silent connections

## Late members

A hostile leader can delay `f` members. The Rust client called a member slow by the median latency, which fails once `f` slow hostile members join those `f`. A caller's `entry` ignored slowness altogether.

A replica now says that it is late, and both libraries avoid it for 30 s. Three details keep liars from steering the load:

- A member can claim only its own lateness, so it can repel only its own load.
- Claims can be outdated, so after several leaders every correct member could count as late. The oldest claims are dropped to keep `f + 1` members in use.
- The reference latency is the lower of two medians: of all members, and of those that are not late. The first alone fails as above. The second alone can have a hostile majority.

After 30 s the member gets one message. Restoring its whole share would make a latency's worth of messages late every 30 s, which is about 1%.
The avoidance has since become 120 s, with [copies](client-copies.md).

## Silent connections

After a NAT's failover, a running Rust client saved nothing for 25 s, the sum of its ping interval and timeout. Hedges used equally dead connections.

| Option | Outcome |
|---|---|
| A shorter ping timeout | A ping waits behind up to 1 MiB of an upload, so slow uplinks would never finish one. A proxy also answers pings for a dead replica |
| `TCP_USER_TIMEOUT` | Misses a proxy that acknowledges and discards |
| A timeout that grows with the unanswered bytes | Needs the sum over all links, and a message of 2 MiB still waits 21 s |
| Heartbeats on the submission stream (chosen) | Independent of the upload, and they pass through a proxy. They are sent on request, and only while a result is pending |

Other calls replace a channel if nothing at all arrived on it while they waited. Running calls keep the old channel, so a wrong verdict costs one handshake.
If no connection has received anything, all are replaced at once. On real processes the longest wait fell to 3.2 s.
The first version announced that with a notification, which a stream missed if its timer fired at the same instant.

Heartbeats also say how much of a batch has arrived, so an upload at 120 kB/s is no longer hedged. A hostile replica can claim progress, and so delay a message of 2 MiB by 24 s instead of 9.
It cannot within a minute of a fast upload, and a silent one now costs 3 s.

## Slow name lookups

A lookup counted against each request's timeout, and a command's exit waited for lookups, which cannot be cancelled. The timeout now starts after the lookup until a quorum is reached, since
the client's resolver may be the slow one. The exit waits 200 ms.
