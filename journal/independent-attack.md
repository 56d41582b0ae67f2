# An independent attempt to break the promises

The reviewer was a model that had written none of the code. It read the consensus, replica, gossip and accountability
crates, the snapshot, artifact, repair and dispersal code, and the transport's input path. It looked for what `f`
members with real keys can do outside the strategies of the testbed. The attempt took under an hour. All executions ran
in the simulator; none was repeated on real processes.

At that point 160,000 random seeds had passed. They missed the first two findings because each simulated adversary
wraps a correct replica and edits its frames: `invalid-proposals` invents tips, but never answers the request for one.

## Findings

"Before" is the result of the test without the fix. Every finding came from reading.

| # | Attack | Before | Fix |
|---|---|---|---|
| 1 | The leader names invented batches in honest lanes, and serves them. A batch that was fetched by digest got no signature check | The block became final. Each owner took it for a sign of a stale disk and stopped voting. With no quorum left to order a rejoin, **one proposal halted the group for good** | `replica/authenticity.rs` |
| 2 | Two blocks name two forks of a hostile lane, so that the second range exceeds the window although its offsets do not. Voters fetched the tip, advertised it and prepared on each other's adverts | The block could never execute, but anchored every later view: **a permanent halt**, at view 11 when the test gave up | Advertise only within the window; never prepare a range that is known to be invalid |
| 3 | The same with adverts from before operators reduced the window | The adverts stayed. The halt itself was not reproduced | Adverts are withdrawn at that epoch change |
| 4 | A batch understates its offset, which is what the group's capacity is charged by | Prepared | Voters compare the sum of the charges |
| 5 | The leader sends an invalid vote for a height, and then any number of proposals for it | No proof, so nothing ended the signature checks | The proof comes from the block store |
| 6 | A lane sends the leader a fork with an invalid signature, and a valid one to the rest. There is no proof, and the voters accuse the leader of omitting the lane | The honest leader was replaced | The leader suspends its fork and fetches the other |
| 7 | A member repeats a batch of 4,500 empty messages that is within its credit but has no room | 200 copies allocated 266 MB and were all hashed, without blame | A quota for discarded batches; the test allows 20 MiB |
| 8 | Hostile lanes spend the signature quota of the honest member that relays them, whose view-change reports are then ignored. The test spends the quota with snapshot offers | The view change did not complete in time | A separate quota for view changes, epoch changes and restarts |
| 9 | A member forwards the leader's view start with a higher certificate, which splits the voters | Not run | Only the view's leader may start it |
| 10 | A member pushes batches that are never ordered, rejoins, and repeats. Storage kept the batches of each ended incarnation pending, read them all at a start and copied them at each pruning | They stayed in the manifest, whose only bound is 262,144 batches of up to 60 KiB | The closing block drops them |

Three more fixes have no test. Votes were sent with view 0 while a replica knew of a newer epoch, which a receiver in
view 0 would blame. An own batch that was fetched after damage could carry an altered signature, for which its owner
would be blamed. After a restart, an altered signature on a fetched batch counted against the lane's owner.

### Options for finding 1

- Verify every batch: one check per lane, block and replica, which the link's authentication exists to avoid.
- Verify only fetched batches. A hostile lane could then send the leader an invalid signature, no voter could fetch the
  proposed batch, and every honest leader would be replaced.
- Chosen: verify a fetched batch unless something else authenticates it, and let the leader verify the tips of its cut
  in one batch. Only the leader pays. The cost was not measured.

The first version of that fix had a fault of its own. A leader that fetched an honest batch with an altered signature
left it out and was replaced. It now proposes such a tip once a quorum advertises it.

Two of the new tests first passed without their fix. In both, the hostile member's own replica saw the scripted batch
become final and rejoined, which ended the view or reset its number. Removing the fix and rerunning exposed the second.

## What failed to break it

- No way was found to finalize conflicting blocks, to give a message two indexes, to get an honest member expelled, or
  to make a replica panic. The anchor rules, closing blocks, summaries, and the deduplication table after an undo, a
  restart and a snapshot were traced by reading.
- A leader that proposes its own batches and sends them late, so that full pipelines excuse slow commits. With four
  members and a round trip of 100 ms, delays from 300 to 1,400 ms, reached at four different rates, all ended the view.
  150 ms did not.
- Dispersal, block repair, snapshots and artifacts: no finding.

## Left open

These came from reading. They were later reproduced and fixed; see [leader changes](leader-changes.md).

- One honest member that excused slow commits kept a slow leader in place, and block time could stay 15 s ahead.
- Each leader that failed soon after another quadrupled the slack, up to 2,560 ms. Colluders at every `f`-th entry of the
  leader order could earn that slack and use it until it decayed. They still get a turn each.

## Fuzzing

libFuzzer with overflow checks, on three cores of a busy machine, for about 25 minutes. Findings 1 and 2 were fixed
before that. No run found a failure.

| Target | Core-seconds | Executions |
|---|---|---|
| `replica` | about 2,850 | 62,173, of which 21,623 with shards |
| `history` | 442 | 143,357 |
| `governance` | 322 | 115,019 |
| `decoders` | 242 | 23,661,271 |
| `datagrams` | 201 | 9,678 |

To test the `replica` target, the fix of finding 1 was removed: the seeded test then failed at its 35th input. At about
20 executions per second, the target's search is shallow.

The coded path was fuzzed at `b1a227b`, one core per target, from the corpus of a run half as long on a slightly earlier commit. `datagrams` now
also covers sealed packets, their records and stream frames. Neither run found a failure.

| Target | Seconds | Executions |
|---|---|---|
| `replica` | 480 | 10,471 |
| `history` | 240 | 83,907 |
| `governance` | 240 | 412,718 |
| `decoders` | 240 | 21,330,620 |
| `datagrams` | 240 | 58,989 |
