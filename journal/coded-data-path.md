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
  caught up ([the check](promise-check-coded-path.md#the-slow-catch-up)). A peer that claims to
  lag by more than a ready replica may now gets no slices; a false claim harms only the claimer. That alone was
  [not enough](catch-up-rate.md).
- **That a repeated header needs no second signature check.** A former leader could then replace the lane signatures of the
  current proposal. Found by reading.

## Gains and costs

[Performance](../docs/performance.md) has the alternating runs of both paths, and [small-hosts.md](small-hosts.md) those on one-core hosts.

| Condition | Against the lane path |
|---|---|
| One-core hosts | All-honest p99 of 0.5 s instead of 4 to 10 s. Under the three failures every message is saved, instead of under half |
| `f` members silent, with 0.2 or 1% loss | Ratio 0.97 to 0.99 instead of 1.17 to 1.27, and no honest leader replaced |
| CPU at 13 members | 1 to 16% less, and 32% less with a hot entry replica |
| CPU at 40 members | 11% less, and 21% less with 1% loss, at the same p99. Twice the packets cross the emulator |
| 200,000 messages/s | **Worse:** 4.8 instead of 3.2 µs per message and replica, and a p99 of 166 instead of 76 ms |
| 6.5 MB/s of mostly large messages, 4 members, 300 Mbit/s | **Worse:** the leader sends three times the body. With a busy machine, an honest leader was replaced and demoted |
| All-honest p99 at 13 members, eight regions, 300 Mbit/s, 2 MiB messages | Equal within the noise |
| Filler | 1.32 instead of 1.46 |
| Bursts | Twice the packets. p99 of 485 and 541 ms instead of 467 to 1,516; one run refused a quarter of the messages, [since fixed](small-hosts.md#filler-how-much-should-a-block-carry) |
| A leader that starves `f` members | **Worse:** 1.45 instead of 1.07, and it stays leader |
| Hostile lanes | 1.07 instead of 1.02 |

The coded path is kept: it loses where the attacker leads and at high throughput, but it is the only one that works on small hosts.
