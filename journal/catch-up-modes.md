# Catch-up as a state machine

This replaces the choice between replay and snapshot in `state-sync.md`. `slow-replay.md` adds a second cause of a download.

## Problem

A restore deleted the stored blocks, so choosing it was dangerous, and each bug added a condition. `StateSync` ended with eleven fields, five of them flags,
and `CatchUp` with 32. Six known issues remained. In the worst, an archive never voted again after one long outage, and the next crash halted a group of four.

## Options

| Option | Result |
|---|---|
| Measure the replay's rate, and suspend it for a download (the old rule) | A holder that serves just above the limit sets the catch-up time. Each exception needed another flag |
| Archives refuse snapshots (the old rule) | Loses no block, but loses the member's vote |
| Restore only after the replay has stalled | Not built. One hostile holder can send a block per second for ever |
| Defer a restore whose snapshot lacks the service's state | Not built, for the same reason. A vote matters more than one member's service |
| **Download whenever `f + 1` peers lack a block, and replay meanwhile** | Chosen. It needs a log with gaps, and then has no rate and no exception |

The price: a new archive in a pruned group usually gets the old blocks from the reconciler instead of a replay. With one other archive, their records stay unconfirmed.

## Design

`choose_plan` is a pure function of the previous mode, the local log and the inventories. Its two timers are fields of the modes that use them.
`Mode::enter_mode` asserts that a blocked mode follows only the mode that can cause it. Epoch proofs, readiness, promotion, the snapshot schedule,
the download and the own inventory are separate components, and the disk's reports are a `StorageInput`.

**Readiness** cannot be a function of ranges, since one false claim would block it. It waits for what `f + 1` peers claim, and otherwise while 500 kB arrive in each 5 s.
Two cases differ from before. `f + 1` silent claimants now keep a replica waiting even if `f + 1` others have pruned the block, because one claimant is correct.
`f` false claimants now cost 5 s instead of nothing, because they look like a single archive.

**Pruning** after a restore has no state of its own. It is allowed below the range of the head once a held snapshot covers that, and never above the service's height.

## What failed

- The gaps were first paused in every mode but `Live`, as before. A test showed that a blocked replica then never fetches them. The new simulator seed 1,000,000,180 showed more:
  at a round trip of 300 ms, a learner is always 8 to 10 blocks behind, so it never leaves `Replay` and was never promoted. The pause now depends on a lag above 16 blocks.
- `archive_peers` first compared readable heights. Two archives with different damage in one block then counted as copies of each other.
- The status got a second `snapshot_interval_blocks` key, which the configured one hid. A process test found it.

## The simulator

Its damaged blocks stayed readable, and it had no archive, scrub or full disk, so it could find none of these bugs. The existing seeds keep their faults, and their damage is now
unreadable until the heal. The seeds from 1,000,000,000 on have the new faults; about half of them restore a snapshot. A driver that deletes the blocks at a restore, as storage
version 2 did, fails the new retention checker (`detects_a_restore_that_deletes_the_blocks_of_an_archive`).

Corruption hits only blocks that a start does not replay, because the simulated start cannot set its log back. The storage model test covers the others.

## Limit

If every running peer has lost a record above the newest snapshot, a replica restores that snapshot and stops at the record. It needs an intact holder, or a later snapshot, which a group that needs its vote cannot make.
