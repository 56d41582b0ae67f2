# Retained blocks after a snapshot

The fetcher described here was replaced; see `one-reconciler.md`.

## Problem

A replica with an empty disk restored the newest snapshot and was ready at once. The blocks below that snapshot were
retained only by the others. Rotating every key in turn, as the runbook says, therefore deleted them everywhere.

## Options

1. **Keep a snapshot at the start of the retention period,** restore that one, and use the ordinary catch-up. It needs
   no new request. Rejected without building it: pruning could then stop only at kept snapshots, so the disk needs
   either twice the retention or many snapshots. Existing groups have no such snapshot. The replica would not vote
   until it had executed the whole period.
2. **Fetch the old blocks upward before installing the snapshot.** Storage supported it. The replica would not vote
   meanwhile, would race with its peers' pruning at the start, and would have to start again after a crash.
3. **Treat the blocks as damaged,** and use the repair. That costs `f + 1` sequential requests per block and one per
   lane. At 100 requests per peer and second, this is about the rate at which a loaded group makes blocks.
4. **Fetch downward after the restore** (chosen). The replica votes at once, the first height on disk is the only record of
   progress, and the peers' pruning merely ends the transfer.

The blocks cannot be verified by execution, since the deduplication table of their time is gone. The summary chain
proves headers and message ids, but not where a lane's range starts or which of two copies was delivered. A replica that
stored a wrong range would later be blamed for serving it. So `f + 1` members must agree on the digests of 256 records
at a time, and any one holder supplies the data. Certificates travel with the digests: if they came with the data, a
hostile holder could omit them and lengthen every proof.

## When to stop

Readiness waits for the blocks, so hostile members must be able neither to end the wait nor to prolong it. The first idea
was to stop when `f + 1` members that are not fetching themselves lack the block. It deadlocks when the operators raise
`retention_s` everywhere, because then all are fetching. Dropping the qualifier still hangs when `f` hostile members claim
the block without serving it and the correct ones split `f` to `f`. The rule is now: a quorum lacks it, or `f` others lack
it and nothing has arrived for 5 s. The replica itself is one of the `f` faulty members, so one of those is correct.

Pruning now keeps one block that is older than the retention. Without it a replica cannot tell a complete period from a
truncated one, and would fetch what it has just deleted.

## Measurement

Four processes on loopback on a shared machine, 4,000 messages/s of 512 B, `retention_s = 40`, all four keys rotated in
turn with empty data directories. One run each, before the coded data path.

| | Ready after | Log on a rotated replica | First index of the four at the end |
|---|---|---|---|
| 171778e | 2.0 to 2.2 s | 3 to 11 MB | 173,710 to 193,933 |
| Now | 4.0 to 5.0 s | 105 MB | 81,377 to 81,681 |

In the new run one replica was killed with 976 blocks missing, and was ready 3.2 s after its restart. Both runs saved all
300,000 messages. On the coded path, with the machine overloaded, each was ready after 5.8 to 9.0 s. The rate over links with delay was not measured; the window allows 256 blocks per round trip.

## Related faults

- **Full disks.** Snapshots were counted in blocks, and a full group makes one block a second. A block that follows a slow
  gap and ends a period of block time now also takes one. Using time alone would have changed the documented heights, and
  using both without the gap would double the snapshots under load. With a 512 MiB limit and `interval_blocks = 2048`,
  171778e was still full after 100 s, and needed 3,500 more blocks. Now space returned after 5.5 s; the bound is two periods.
- **Rotated keys.** Epoch proofs were requested only after `f + 1` peers had reported pruning, and a replica that had missed
  the rotations could reach fewer. A proof verifies by itself. With five of seven keys rotated, 171778e stayed in epoch 0,
  and the replica now reached epoch 10 and was ready in 3.7 s.
- **A lowered lane window.** A 12 MB entry exceeded the new frame limit, and 171778e stayed at height 2. The limit is now that of
  all epochs, and batches of an epoch are requested only once it is delivered, because only then is its limit in force.

## A blame that stays

A disaster recovery can abandon certified blocks. A member that was not given the backup still serves them, and is blamed.
Excusing members that claim an older epoch was tried and withdrawn: it also excuses a branch that retired keys have signed,
which looks the same, and the simulator's test of that case failed. Such a member needs the backup in any case.
