# A second independent attempt to break the promises

A model that had written none of the code read every protocol change after `e94160f` as it landed: closing blocks with a
cut, block time, succession, batch verification with cached keys, vectorized hashing, the split deduplication tables,
admission, lane watching, dispersal, late voters and the fair share. It looked for what `f` members with real keys can do
outside the testbed's strategies, as in [the first attempt](independent-attack.md). It took about an hour. All executions
ran in the simulator; none was repeated on real processes.

## Findings

Findings 1 to 4 came from reading, and 5 from the sweep. "Before" is the result without the fix; the tests are in
`collusion.rs` and `leader_changes.rs`.

| # | Attack | Before | Fix |
|---|---|---|---|
| 1 | A hostile leader claims to drain toward `f + 1` members. The colluders show their suspicions to one honest member, which then votes to leave for a distant view. The leader retracts. With that one vote the colluders have `f + 1` for any lower view, and name a colluder | Two of seven members led over 100 views in a row without proposing, until the test gave up after 90 s: **a halt without end** | After `f + 3` views in a row of under 12 s, members skip no connected voter. An honest member then led view 15 |
| 2 | A lane sends a burst, and the colluders hide their adverts from the leader or skip it. The followers see everyone hold the burst, while the leader fetches it and waits by the rules | With four members and a round trip of 100 ms, **the honest leader was accused and replaced**, outside the dispute budget: after 1.65 MB, or after 300 kB that skipped it | The omission timeout includes the leader's wait, and its fetch if it has not advertised the tip |
| 3 | The same with 1,000 empty batches. Adverts name only the last one, and a fetched prefix is no longer proposed at once | The honest leader was accused | The allowance also counts batches |
| 4 | A member repeats `Ancestors` with invalid signatures while the anchor's block is missing | Not run. Six signature checks per frame, even after blame | Frames of a blamed member are dropped. No test |
| 5 | No attacker. A pending advert set the next status to the paced block interval, which a stalled pipeline stretches fivefold | With an interval of 200 ms, heartbeats stopped for up to 1 s. No member saw a responsive quorum for long enough to suspect the leader: **a halt** of 28 s in seed 13374, and to the end of seed 12984 | An advert waits at most one heartbeat interval, 100 ms |

Two gaps in the checks hid no bug. No test vector had a closing block with a cut, and `docs/protocol.md` still said that
the cut is empty. Single and batch verification were compared only on points of small order, not of mixed order.

### Options for finding 1

The cause is older than these changes. Round-robin succession reaches an honest leader because no honest member votes
beyond the next view. Skipping candidates gives that up: a leave vote is irrevocable, it counts for every lower view, and
`f + 1` votes must be joined. Taking the `f + 1`-th highest suspicion does not help once the suspicions are retracted.
Silence toward `f + 1` members should work like the drain claim, with a window of `f` views; that was not run.

- Suspect a recently replaced leader at once. The colluders can step through honest views, each of which the pending vote
  ends, and so push themselves out of the list of the last `f` replaced leaders.
- Let a member that joins without a cause name its own candidate. The window remains between that candidate and a
  handover's, which is `n - f` views ahead, and ordinary view changes could take two steps.
- Attach the quorum of suspicions to a leave vote. That would close the window, but needs signed suspicions.
- Chosen: fall back to round robin. It changes nothing until `f + 3` views have failed, so no measured view change. It
  bounds the pause and does not prevent it. The fallback ignores vote lag, which a hostile leader controls.

### Cost of findings 2 and 3

The allowance is half a round trip per 128 KiB that wait, sampled for the first three round trips. Sampling for as long as
the lane waits would let a censored lane's own traffic postpone the timeout. At 100 ms, a lane below about 300 kB/s gets none. A
leader that withholds its adverts gains two round trips and twice that allowance. The censoring scenario was not measured again.

The tests first started 2 s after the group, and two of three bursts then drew no accusation without the fix. They now wait 5 s.

An exploratory script sent ten bursts of 30 kB to 1.65 MB in each of 24 configurations: 4 and 7 members, round trips of 20
and 100 ms, and combinations of skipped members, hidden votes and false lane reports. The honest leader was replaced in 5
of them without the fix and in 1 with it. No honest member was demoted in either case.

### Finding 5

The default interval stretches to 200 ms, which is below the 400 ms after which a member is unresponsive but above the
leader's silence timeout. The first fix capped the wait at the leader's own heartbeat of 45 ms. That moved the last status
before a pause later, and the scripted view change took 500 ms against its limit of 485. The cap of 100 ms is still below
every early suspicion, and changes nothing at the default interval unless that is stretched 2.5 times.

## What failed to break it

- **Signatures.** Both verifiers hash the same bytes, require a canonical response, decompress with the same library
  version and multiply by the cofactor. The coefficients bind every input. They agree on all 64 pairs of small-order
  components of a key and a commitment, for valid and invalid responses.
- **Closing blocks with a cut.** They execute under the old parameters, and their tips are final before an incarnation's
  lanes are cleared. Storage locates their batches before it drops those of ended incarnations. Governance applies their
  records after the next epoch is frozen. History sync, snapshots, replay and receipts treat them like any block; that was
  traced by reading. A new test has one proposed again after a view change, with the lane of a removed member, and synced
  after that member is gone. Both Python verifiers accept the new vector.
- **Deduplication.** An id binds its expiry, so it has one table. Undo, replay and snapshots use the same index.
- **Hashing.** The padding and the inactive lanes of the vectorized SHA-256 were read; its test compares it with the serial one.
- **Panics and memory.** Peer clocks are widened to 128 bits, view numbers are bounded by an honest member's, member sets
  cover every index, and the new tables hold one entry per member or lane.
- No way was found to finalize conflicting blocks, to lose a message or give it two indexes, or to expel an honest member.

## Left open

- Finding 1 still lets colluders hold up to `3f + 3` views whenever one of them leads, which breaks promise 2 for that time.
  It is in the threat model. A view that they stretch to 12 s resets the count. That needs timeouts near their cap of 10 s
  together with a saturated capacity or a large fetch allowance, and was not reproduced.
- The colluders and the leader itself are `f + 1` reports, so a lane that skips the leader can be on the certified path at
  the leader alone. That was the one replacement above. After `8b7c1f1`, nine such runs had none, but two had brief
  accusations. Up to 2.5 more round trips of timeout did not remove all of them, and would slow the detection of censorship.
- Not reproduced: if one honest clock is seconds ahead, a hostile leader and its colluders can claim that clock toward
  some members only and finalize a block at that time. The other members then refuse later timestamps for up to 14 s.
- The random strategies send the same kind of lie to each victim and do not coordinate, so sweeps find none of these.

## Sweeps and model check

On four threads of a shared machine.

| Commit | Seeds | Failures |
|---|---|---|
| `ccb1649` | 1,000 to 6,499 | None |
| `8097e58` | 10,000 to 14,499 | 12984 and 13374: finding 5 |
| `7d5fffd` | 10,000 to 14,999 | None |

The last sweep had 581,350 blocks and 1,784,016 receipts; 3,470 seeds had a view change and 2,858 an epoch change.
The slowest recovery took 14.5 s. Finding 5 failed 2 of 10,000 seeds, so a sweep of 5,000 can miss a bug as rare.
`model-check --views 3 --height 2` found no violation in 8,973,231 states at `7d5fffd`. The model has no cuts, timestamps or
leave votes, so it says little about these changes. The signature tests also pass with the AVX-512 backend.
