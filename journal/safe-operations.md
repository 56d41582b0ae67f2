# Operations that cannot cost the quorum

## Problem

Two documented operations stopped a working group.

- Two `drain`s at once, at n = 4 with 20 ms of delay, both said "safe to stop". Each read the other's status from before
  its drain. The regression test uses 150 ms of delay, and fails on 171778e.
- With two of seven members down, the removal of two running ones was adopted without a warning. The new epoch had no
  quorum, so nothing could undo it. Adding a member at n = 4 with one down did the same. The preview compared only keys and
  addresses, and never asked who runs.

## Drain

| Option | Outcome |
|---|---|
| Wait a few round trips before reading the peers' flags | Not built: any delay bound is wrong for a paused process or a long queue |
| Ask every member's API after setting the flag | Not built: correct, but `drain` would need TLS credentials and reachable APIs, and it has only the local socket |
| Order drains through the log | Not built: a new record type, and a lease that needs an expiry |
| Use block heights as a logical clock | Chosen |

A status frame carries the sender's height and its drain flag. A replica that began to drain at height h counts a peer only
on a status above h without the flag. That peer's own drain then begins above h. Both cannot hold, so at most one of two
drains relies on the other, with no clock and no new frame. It costs one block, which is up to a second in an idle group.
Simultaneous drains can both fail when only one vote is spare; they stay drained until one is undone. Breaking that tie
needs the peer's drain height on the wire, and was left out.

## Membership changes

A check at `propose` alone is not enough, since a proposal stays open for seven days. Every approver therefore checks the
next epoch against its own replica's view of its peers, with the rule that `drain` uses, so a check precedes the adopting
approval. The members' APIs are not asked: they listen on loopback by default. The check is not in the replicated state
machine, because who is running is not a function of the log.

Looking for siblings found three more.

- A parameter change could raise the worst-case memory above `max_memory_bytes`. The replicas ran on and failed at their
  next start. Each approver now checks its own limits.
- `member` needed a ready replica. Readiness now includes the service and the deduplication table, so the change that
  cures an outage could not have been submitted. Any voter now serves.
- A replacement initialized with the documented command had no TLS, service or retention. Requiring `--settings-from`
  would have broken every group that needs none, so `replica init` asks the members and refuses only a real difference.

Both checks count a member only once it has the retained history. With 40 s of retention, 200 messages/s and a slow sync
rate, a script drained, stopped, wiped and restarted each of four members with no other waiting. The second to fourth
`drain` waited 8, 9 and 15 s. Every member ended with more than 40 s of history, and all 20,473 messages were saved.

What remains: a member can fail just after the last check, and an automatic removal can lower the quorum so that an open
proposal is adopted without a further approval.

## Parameter limits

The format's ranges cannot be narrowed, since old group files must open. The command line refuses new values outside
narrower limits, and lets an unchanged value pass. One run each on loopback, n = 4, debug build, with 20 small messages/s
and one of 2 MiB:

| Parameter | View changes | 2 MiB message | p99 of the others |
|---|---|---|---|
| `block_interval_ms = 1000` (refused) | 1 | 1.2 s | 1,766 ms |
| `block_interval_ms = 500` | 0 | 0.3 s | 527 ms |
| `capacity_bytes_per_s = 100000` (refused) | 5 | expired | 3,850 ms |
| `capacity_bytes_per_s = 1000000` | 0 | 5.6 s | 73 ms |

The unit no longer runs `config check` before a start: the check now
includes advice, such as the uplink rule, and a running deployment must still restart after an upgrade.
