# One outage halted a group in which only `f + 1` members take snapshots

Found by a model tester of the clients' record, on real processes, with two archives without snapshots and two pruning members. While one of those was down, the other pruned nothing and filled its disk.
The group stayed stalled after the return.

**Cause.** No snapshot got `f + 1` signatures during the outage. Afterwards, pruning needed two, but the running member had kept one uncertified snapshot, and the returning one skipped every snapshot that was more than one interval behind.

**Partial fix.** If `f + 1` members take no snapshots, a member keeps two uncertified ones and its newest confirmed one. A lagging member takes each scheduled snapshot that a peer offers without a certificate.
On real processes, the group then resumed by itself in one of two runs. In the other, the returning member's disk was full 33 blocks below the second snapshot.

**Cost.** During such an outage, a member holds one confirmed snapshot instead of two. A hostile member can make a lagging one take every scheduled snapshot.

**Tests.** `keeps_two_uncertified_snapshots_if_f_plus_one_members_take_none`, `lagging_replica_takes_a_scheduled_snapshot_that_a_peer_offers_without_a_certificate`.

**Open at first.** Nothing is pruned during the outage (`prunes_while_one_of_f_plus_one_members_that_take_snapshots_is_down`). The stall persists if the returning member fills its disk before the second snapshot, as it does after losing that disk,
or skips that snapshot because it is still writing the first.

- Pruning behind one snapshot was not built, since it breaks the promise of two.
- Snapshots on demand at the archives were not built: if only the pruning members run a service, the `f + 1` other digests would dispute theirs.

**Fixed later.** An archive inherits the interval of `f + 1` members without a service. If those run a service, pruning still needs `2f + 1` of them. See `journal/snapshot-pin.md`.
