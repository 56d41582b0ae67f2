# One sync on a message's path

## Problem

A batch, a proposal, a prepare and a commit vote each waited for a sync. On a fast disk the four syncs cost about 15 ms at p99. The seal margin
also had to cover the first two, so every message paid for their slow cases. With `f` members silent, each block waits for the slowest honest
disk at all four.

Only the commit vote needs the disk: it promises the body and the prepare certificate. The other three syncs only keep a later start from
contradicting the signature.

## Design

Each synced signing state also **reserves** what the replica may send before the next one:

| Field | Value | Covers |
|---|---|---|
| `reserved_height` | The last prepare's height + 8 | Prepares and proposals in that prepare's epoch and view |
| `reserved_sequence` | The main lane's signed sequence + 16 | Batches of the main lane in that incarnation |

The `Outbox` releases a statement at once if the durable state reserves it, and otherwise after a sync, as before. The sync of each commit vote renews
both reservations. If more than half of one is used without such a sync, the replica requests one, and nothing waits for it. The first prepare of a view
or epoch, bulk batches, commit votes, leave votes, reports and rejoin nonces are never reserved.

A sync that takes over 500 ms suspends the reservations. The first version lacked that rule: a member with a stalled disk kept preparing for eight idle blocks, so
`drain` counted it as a spare vote and allowed a stop that would have halted the group.

A start must assume that it has sent, and forgotten, anything within the reservations.

## The argument for prepares

Agreement needs all prepare certificates of a view to lie on one chain. Accountability needs an honest member to sign one digest per height and view.
Let `H` be the reserved height of view `v` in the state from which a member starts. Every prepare that it has sent in `v` is at most `H`.

1. **It prepares no height up to `H` in `v`**, not even a certified block. A hostile leader may have given it another block at that height, and the two signatures would be a proof.
2. **It prepares above `H` only on an anchor of at least `H`.** Its own last prepare is below `H`, so that anchor is a block with a certificate of `v`, or a final block.
   Without this rule it could help to certify a block at `H` and, after the start, a block at `H + 1` on another fork. That is no proof, but both can become final.

Rule 2 is the existing rule that a certificate replaces an anchor that is not higher, applied to an unknown anchor. Take the certificates of `v` by
ascending height, and let two conflict. They share an honest signer, which prepared the lower one first. Its higher prepare extends either that
prepare or a certificate whose height lies between the two, and that certificate conflicts with the lower one at a smaller distance. At distance zero, the signer
has prepared one height twice, which rule 1 excludes.

Commit votes and reports depend only on `prepared` and `view`, which are still synced first. An abstaining member thus commits on the others' prepares, and
a view change sees every commit vote. Its own prepare counts in its certificates only once the outbox has released it.

**Proposals** are the leader's prepares, and a start already never proposes in a view that it may have led. The leader's body is no longer on its disk when the
proposal leaves. That is needed for no promise: a member records a certificate only with its bodies, so a lost body belongs to no report. The leader collects
its own batches only once the outbox has released them, since its proposal no longer waits for their sync.

**Receipts and reads** rest on commit certificates. Each vote in one follows the sync of the body and of `prepared`, so a power loss of all members loses no saved message.

**Liveness.** With at most `f` members abstaining or down, the others certify the reserved heights. Under load they have done so before the start ends. In an idle group the
starting member seals one empty batch per block interval until then. It is not ready while it abstains, so a rolling restart that waits for readiness never has two members abstaining.
With more than `f` members abstaining or down, no block is certified, and the view changes ([without a timeout](bugs/abstention-waits-for-a-timeout.md)). Nobody abstains in the next view.
No rule can avoid that: with a hostile leader, one member that repeats a forgotten height is fault `f + 1`.

## The argument for batches

Two batches with one sequence are a proof only under one start id, and each start draws its own. So forgotten batches convict nobody. But whoever has one can have it
ordered at any later time, since a tip need not extend the lane's previous tip. Let `R` be the reserved sequence.

1. **A start seals only empty batches until sequence `R + 1` is final.** No earlier start has sent that sequence, so it is also the readiness barrier. A forgotten batch that is ordered late makes nobody ready.
2. **If a final tip up to `R + 1` is not on its chain, it seals the rest again from that tip, under a new start id.** Each repetition needs a higher final tip, and no fork passes `R + 1`, so this ends.
3. Beyond `R + 1`, a foreign tip or a statement in an answer shows a stale disk or a second process, as before.

No message and no record is thus ever on an abandoned fork. The messages of forgotten batches may be saved or not, like those of any request that a crash has interrupted.

Rule 2 also closes the gap that a damaged batch leaves in the main lane. That needed a rejoin before, and, if all members had such a gap, records in the bulk lane and a rewind of that lane. Both are deleted.

## Stale disks

The start-up check counts a reserved prepare or batch as covered. A rolled-back disk that is behind by less than its reservations is not exposed by those statements, and need not be: the rules above hold for it too.
Its commit votes expose it as before. File copies are detected by their identity, and are unaffected. If recovery passes over a torn sync, it keeps that sync's reservations, which promise no record.
Storage versions 1 and 2 read as reserving nothing, which is true of them.

## Rejected

| Option | Why |
|---|---|
| Adopt a forgotten tip, and seal the unordered messages again | A hostile leader always holds the last abandoned fork. It can order that fork's next batch forever, so the lane advances while one message never does |
| Prepare a certified block at a forgotten height | The certificate does not show what this member signed |
| Ask the peers for the forgotten prepares | Only hostile members may have them |
| Reserve only while the quorum has a spare member | That is exactly when a sync costs least. Simultaneous failures would still force a view change |
| Reserve the bulk lane | It has no empty batch, and a large message takes several blocks anyway |
| One `fdatasync` for the commit | It brings back [the erased sector](bugs/erased-sector-forgets-votes.md) |

## Checks

`availability-check` runs the production `Voter` with a durable state beside the current one, a power loss at every step, and the new invariant that no honest member
prepares one height twice. `--weaken ignore-reservation` gives the counterexample. The signing checker accepts a statement that the synced state reserves, and a
repeated sequence only under another start id and with at most one batch that has content.

At first it believed any reservation, and saw a batch's content only in a frame of its own, so not in a leader's symbols. It now bounds both reservations by their documented
sizes, and reads from the sender's log the chain of each tip that a status or a proposal names. Decoding the symbols was not needed, since a tip's digest covers that chain.
The earlier checker passes the listed tests of three planted bugs that this one detects: `excess_reserved_height`, `excess_reserved_sequence` and `start_ignores_reserved_sequence`.
A lane's chain continues across keys, so that walk ends at a batch of another key. Before, one seed in 3,000 charged a successor with a predecessor's batch that its backfill had stored.

Each rule has a planted bug: `prepare_at_reserved_height`, `prepare_above_forgotten_fork`, `unsynced_reservation`, `reservation_covers_commit`, `reservation_covers_bulk_lane`,
`proposal_with_unsynced_batch`, `lane_without_resumption`, `rewound_lane_keeps_start_id` and `torn_sync_forgets_reservation`.

`random_restarts_lose_no_message_and_convict_no_member` combines power losses, short rollbacks, key changes, read barriers and hostile leaders on slow disks.
A model tester ran its seeds 0 to 239 without a violation.

| `availability-check` with power losses | States | Result |
|---|---|---|
| Its defaults: `--tree 0012 --views 2 --reserved-heights 1` | 3,021,443 | No violation |
| `--tree 011 --views 2 --pipeline-bound 3` | 2,985,974 | No violation |
| `--tree 0113 --views 1 --pipeline-bound 3` | 3,998,369 | No violation |
| `--tree 0122 --views 1 --pipeline-bound 3 --reserved-heights 2` | 10,751,363 | No violation |

Seven processes with 25 ms of one-way delay and syncs of 5 ms were killed with SIGKILL under 500 messages/s, three times for each count. All 42,500 messages were saved, without a rejoin or a proof.

These times precede the view change without a timeout.

| Killed at once | All ready after | View |
|---|---|---|
| One, or `f` | 0.7 s | Unchanged |
| `f + 1`, without the leader | 2.7 to 3.1 s | Changed |
| All | 1.5 to 2.8 s | Changed, as before |

## Gain

`wan40` on an idle 32-core AMD EPYC virtual machine, 21 s per run, three alternating runs. One binary had a switch for each change. Runs with 25 members had 16 cores, and shared the disk with
a second run. The histogram's buckets are 2 ms wide. The first series was the noisiest. [One wake-up of the writer per block](writer-per-block.md) has the other two changes by themselves.

| Members, disk | Variant | p50 (ms) | p99 (ms) | Cores per replica |
|---|---|---|---|---|
| 25 | Before | 252, 250, 249 | 277, 272, 270 | 0.153, 0.139, 0.136 |
| 25 | The reservation alone | 246, 244, 245 | 268, 266, 266 | 0.144, 0.126, 0.131 |
| 25, each `fdatasync` 2 ms slower | Before | 270, 270, 270 | 293, 293, 295 | 0.153, 0.152, 0.145 |
| 25, each `fdatasync` 2 ms slower | All three changes | 249, 249, 249 | 272, 272, 270 | 0.140, 0.139, 0.131 |
| 40 | Before | 266, 254, 250 | 311, 283, 272 | 0.194, 0.181, 0.165 |
| 40 | All three changes | 251, 249, 249 | 274, 272, 272 | 0.173, 0.158, 0.158 |

On a quiet, fast disk the gain is at most 9 ms, and in one run of 40 members it was none. It grows with the disk's latency and its noise. With four members and each `fdatasync` 10 ms slower,
one run on a busy machine fell from 383 to 279 ms.

**Costs.** A replica sends 2 to 4% more packets; the cause was not traced. A restart of more than `f` members costs a view change. A start seals up to 17 empty batches, and more for each forgotten batch that is ordered late.

## What the outbox holds

The outbox holds own signatures, and other frames do not pass through it. The senders of batches, statuses, relays and requests each act on whether the link had credit, and retry from their own state.
A queue in front of the gossip layer would hide that answer, and would need its own bound and its own reset for each new link. The signing checker tests every frame that leaves, whichever component sent it.
