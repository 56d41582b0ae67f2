# Copies for an avoided entry replica

## Problem

One timer had two jobs. Under a hostile leader that stays, each return of the clients to a victim makes about 0.5 s of messages late, so the avoidance must be long: with 30 s, the worst entry replica was at 2.3 times its p99.
After a heal it must be short, since a client that is located at the member pays a round trip, 1.37 times the p99. The stall backoff also doubled during a pause, and so outlasted a pause of 70 s by over 60 s.

## Decision

A message for an avoided `entry` goes to another member, and `entry` gets a copy. The first verified receipt counts, and the group saves the message once. A late member is avoided for 120 s.

| Rule | Why |
|---|---|
| Every message is copied only while the entry's last receipt came first, within its lowest recent hedge delay. Otherwise one probe per two hedge delays (Python: per second) | A slow member or group gets no extra load. The rule needs no measurement of other members, so it works at one location |
| Only probes while blocks are at least 80 ms apart under load. A late member is then avoided for 30 s, as before | The first rule still copies one latency's worth at the onset of each stall |
| A probe after a backoff is a copy too (Rust) | A member that stays down delays no message, so its backoff does not grow |
| An overdue receipt causes a probe. If another member saves it before the entry has answered anything, that is a stall (Rust) | See [the bug](bugs/located-client-stays-at-stalled-entry.md) |
| Messages that leave an entry in one step share a member (Rust) | They were spread one by one, and a full host pays per packet. Its gain was not measured |

## Results

Simulated, one seed. *Located* is one client per entry replica; the other column is one client at all locations.

| | Before | After | After, located |
|---|---|---|---|
| `tolerated_leader` 2, 7 members, 62 s: worst entry for near and for located clients | 2.41, 2.60 | 1.04, 1.44 | 1.13, 1.52 |
| `long_pause`: heal to normal p99 | over 14 s | 3 s | 2 s |
| `equivocation`, 13 members, 1,000/s: worst entry; late time | 1.37; 2.71 s | 1.14; 0.53 s | 1.14; 0.51 s |
| `flooders_in_turn`, 500/s, to its control | 2.46 | 1.03 | **1.31** |
| `burst`, 7 members: p99; bytes | 365 ms | 291 ms; 5% more | |
| `filler_with_leader`, 7 members: late time | 0.96 s | **1.07 s** | 1.04 s |

These precede the rule for full hosts, and the present form of the probe after an overdue receipt. With both, stage 0 of `tolerated_leader` is at 1.14, and stage 3 at 1.02, or 1.40 for located clients.

On real processes, on 32 quiet cores, before the rule for full hosts:

| Scenario | Result |
|---|---|
| `long_pause`, both kinds of client | Passed. No message of any entry was above 1.2 times its p99 later than 2.2 s after the heal |
| `tolerated_leader` 2, on tmpfs | 1.04 at the worst entry, and 1.42 for located clients. The last release has 2.30 and 2.65 |
| `partitions`, five runs | Three passed, with recovery in 3 to 8 s. Two earlier ones shared the machine with three other groups: one had no violation but was invalid, and **one failed** at 1.36 for one entry replica |
| `faults`, in five slices on tmpfs | Four slices with 15 faults passed, with recovery in 2 to 12 s. The fifth could not start there, for lack of libfaketime. On a busy machine it had no violation, but was invalid |

After the partition of 13 members, those members reply `unavailable` for up to 7 s, while they catch up. That leaves little of the 10 s, and probably explains the failed run, which has no records.

## The 1.37 of `equivocation`

Near clients were at 1.12, so the protocol did not cause it. The view change and each of the three epoch changes stall all members briefly. The first receipts afterwards seem to overtake the other entries' messages, so the client
avoided those entries for about a second each time, and their messages paid the round trip: 255 + 100 ms is 1.37. An entry now gets copies during that second. The stalls themselves remain, and are 0.5 s of late messages.
`equivocation_stays_within_the_bound` still fails, because its clients are pinned and its 25 s excuse only about 0.25 s.

## Options that lost

`full_hosts` collapses by itself in about a quarter of its runs, also with pinned clients. So only the first row differs beyond chance.

| Option | Runs of `full_hosts` with unsaved messages | Bytes of the busiest member in the others |
|---|---|---|
| Copy every message of an avoided entry | 5 of 6 | 13.3 MB/s |
| Copy while the receipts are first and fast | 2 of 6 | 12.9 to 13.3 |
| The same, and an entry whose receipt is first but slow keeps its clients | 2 of 6 | 13.0 to 14.2 |
| Only probes on full hosts (chosen) | 2 of 12 | 12.8 to 12.9 |
| No copies or probes | 3 of 12 | 12.6 to 13.1 |

- Calling the group slow if more than `f` avoided members answer, and then keeping the clients at their entries, gained nothing (`flooders_in_turn` 1.18 against 1.03). A client at one location cannot count those members.
- Returning to a member as soon as a copy is fast would let a leader serve its victims exactly while no message depends on them.

## Costs

- A recovered entry's small messages are ordered twice until its avoidance ends: up to 120 s after its last `is_late`, or 128 s after repeated stalls.
- On full hosts the timers still outlast a heal, by 30 s for a late member. A leader that stays can exploit the returns there, as before. A nearly idle group can look full.
- Messages above 32 KiB get no copy, so they avoid a late entry for 120 s instead of 30.
- In Python, the message at the end of each backoff still waits `hedge_delay_s` for a member that stays down.

## Refusals of large messages

A bulk lane's `busy` also diverted the entry's small messages. A separate pause for large messages, which counts as congestion once `f + 2` lanes are paused together, was rejected: with a short `retry_after_ms`
that never happens, so large messages would be uploaded until their timeout instead of ending as `busy`. Both libraries now keep two congestion states, and the one for large messages counts every refusal.
In a simulated skewed burst, the late time fell from 0.13 to 0.06 s and from 1.12 to 0.98 s with two seeds. p99 was unchanged.

## Measuring it

The load generator reaches all replicas over loopback, and used to add a round trip to the first receipt if another member sent it. A remote receipt then won races that it would lose on a network.
It now delays the attempt and its result. With the old routing and two of seven members paused, their entries' p50 was 336 ms before and 341 ms after that change. An inventory has real delays, and gets none.
