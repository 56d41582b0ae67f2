# Snapshots stay while they are in use

## Problem

A holder kept two confirmed snapshots and the newest one. A download or a service that needed more than one interval therefore never finished: on real processes, a new member
started 26 downloads in 90 s and stayed at height 0. If the quorum needed a slow service, nothing was pruned. Separately, archives took no snapshots, so one outage among `f + 1`
pruning members stopped all certificates.

## Options

| Option | Result |
|---|---|
| Continue a download with the next snapshot | Eight pairs of consecutive snapshots of 8 MB shared 0 of 16 chunks, because the replica's state has a variable length and comes first |
| Keep every snapshot that a peer states | `f` hostile members would take `f` snapshots of disk space, and end all pins by filling it |
| Pin only the snapshot | Its next block is then pruned, and the download starts again |
| Release the pin at the reserve | A hostile member could make every holder reply busy. The limit is twice the reserve |
| **One pin per holder, round-robin, with the later blocks** | Chosen. It costs one snapshot of disk space |

A writer states its height from before the service's first byte until its own certifier has judged the stored snapshot. Stating it until the confirmation would occupy the pin
for up to an hour whenever no quorum exists.

## What failed

**Plain round-robin** starved a writer in the group model. While another peer had the pin, the writer's snapshot was deleted, so at its turn it had nothing to pin, and the turn passed.
The turn is now reserved until the peer states a snapshot that is held.

**Deleting `prefers_newer`** was planned, and not done. Archives cannot inherit the interval of members with a service, so `f + 1` members can still take no snapshots, and the
pin does not help a member that returns after the others have deleted its height.

**Counting inherited intervals** would let the inheritors outvote an operator's change, so only configured ones count. An inherited interval is dropped only if `f + 1` members run a
service, or every member states that it has none configured. With a quorum instead, one hostile member could end it during an outage.

## Pins that are out of phase

A snapshot was first confirmed only while a quorum offered it at the same time, so a slow writer needed the pins of all holders together. Each holder has its own
round-robin, and a hostile member could keep them out of phase, which stopped pruning.

| Option | Result |
|---|---|
| Derive the turn from the log | Not built. All holders need one duration, which must exceed the slowest writer's, so each hostile member would cost that much |
| **Count an offer even after its sender has deleted the snapshot** | Chosen. One holder's pin suffices, and the writer remembers the offers of the height that it writes |

The quorum exists to show that the services agree, which no deletion changes. It does not provide the copies: each member prunes only behind two snapshots on its own disk,
and offers them with their certificates. A download needs only one holder. Test: `prunes_with_a_slow_writer_although_a_hostile_member_keeps_the_pins_out_of_phase`.
