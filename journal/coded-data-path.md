# The coded data path

## Problem

In `171778e` every owner pushed its batches to all members, and a block named batches that each voter had to hold. A
hostile owner therefore decided who could vote. Each attack on that dependence had got its own rule (relays, backup pushes,
owner dispersal, an optimistic window, a certified path, lane reports), 179 constants in all, and the rules interacted.
The number of sends also grew with the square of the group for every batch, which one-core hosts could not carry.

The last release with that path is `171778e`. `edec5db` is the same path with the corrected testbed, and is the "old" build below.

## Decision

Owners send batches to the leader only. The leader erasure-codes each block's body, sends each member a slice, and each
member forwards its slice to the others. Prepare votes need only the header, so the second hop overlaps them and a receipt
still takes four one-way delays. A commit vote needs the body. Withholding, corrupting or selectively forwarding slices
changes nothing that an honest member does, because any quorum's slices decode.

## Where the build left the plan

| Planned | Built | Why |
|---|---|---|
| Disputes, by which one owner can move a leader | None | They were the only way to depose an honest leader. See [leader-monitoring.md](leader-monitoring.md) |
| Repair of single symbols | Repair of whole bodies, from members that voted to commit | `8 + k / 30` spare symbols left no repair at `n = 40` with `f` withholders and 1% loss in simulation, so a second repair protocol had nothing to do |
| Voters enforce the leader's budget | Voters enforce only the capacity | The budget depends on the leader's queues, which voters do not see. A hostile leader can therefore fill the capacity until it is replaced |
| Symbols of 832 bytes | 960 bytes, with 10-byte Merkle hashes | One symbol, its path and a status fill one packet |

## Wrong guesses

- **That a timer could tell a lost body from a late one.** On busy hosts bodies were late, every member requested whole
  bodies, and the repairs made the hosts busier. See [small-hosts.md](small-hosts.md).
- **That slices are harmless to a member that is behind.** They filled its downlink, so that on 300 Mbit/s links it never
  caught up ([the check](promise-check-coded-path.md#the-slow-catch-up)). Members now forward no slices to a peer that claims to
  lag by more than a ready replica may. It still relays its own slice, and a false claim harms only the claimer.
- **That a repeated header needs no second signature check.** A former leader could then replace the lane signatures of the
  current proposal. Found by reading.

