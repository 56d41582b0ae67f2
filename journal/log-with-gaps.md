# A log with gaps

## Problem

In format version 2 a log was one range of heights, so the restore of a snapshot deleted every stored block. An archive
therefore had to choose between its only copy of old blocks and voting again. Fetched blocks could be stored only directly
below the first height, whole, and in descending order, so one lost record hid every intact block below it. A repair
replaced a block, including its intact batches.

The invariant is now that only pruning deletes a block.

## Where fetched blocks go

| Option | Result |
|---|---|
| In the main log | Rejected by reasoning. A segment's name no longer tells which heights it has, so a lost index entry cannot be rebuilt. Old blocks would also be pruned only with the new ones around them |
| In the earlier log, one descending run per segment | The first plan. A fetcher with several holders finishes blocks out of order, and each break would start a segment: 56 KiB and three syncs |
| In the earlier log, with each predecessor's ranges in every manifest | Quadratic. At 100,000 segments a manifest has about 2.4 MB, and is written twice per segment |
| In the earlier log, in any order, below the height in the segment's name | Chosen |

Each manifest of the earlier log has only the gaps that its predecessors leave. The first record of a height is then in
the newest segment whose name is above that height and whose manifest lacks it. A segment that does not continue a
descending run accepts 1,024 heights above its first record's, so a window of parallel transfers stays in one segment.

Both logs store gaps rather than held ranges, each with the first message index after it. The error of a read in a gap
must name that index even if the next block is damaged. The readable gaps are the intersection of the two lists.

`first_height` still means the start of the range that contains the head. Its many users give negative answers, and
stayed correct without a change.

## Single batches

A record lists the locations of its batches, so it must be rewritten when one arrives. Doing so per batch is quadratic in
the block's size. The batch is written at once, and the record when the block is complete or after a second.

A damaged record ends with those locations. They are read without a checksum and each is verified by reading the batch,
so a flipped bit in a record costs none of its batches. Scanning the segment for the digests would also survive damage to
the locations, but would hold the writer's thread, and so the votes, for a read of 64 MiB.

## Repairs and the index

In version 2, a rebuilt index entry named the first record of a height, which was the damaged one. That only cost a second
repair. With merged batches it loses data, so the manifests now list the segments that have records out of sequence.

## What the model test found

The test compares a directory with a map from heights to items, under appends, restores, stored items, pruning, flipped
bits, power losses, backups and lost indexes. With `restore_deletes_blocks` planted, it fails as the old code would. After
the fixes below it passed 250 seeds four times.

- A backup forgot the damage that its source knew of.
- After pruning and a second fetch, a rebuilt entry named the pruned record, which had other batches (seed 72).
- Wrong guess: that unlisted unconfirmed records after a power loss came from a rebuild that wrote an old entry before
  the new one. That race was real, and is fixed, but the failures came from the test, which tore a file that is replaced
  atomically.

An existing test found that a damaged record in the earlier log's newest segment became a gap, because a scan skips it.
A backup then looked intact. Its index entry now keeps it held and damaged.

## A start without a checkpoint

A pruned log whose checkpoints all need a damaged block starts below its range. Once peers had repaired the block, an
operator had to restart the replica. Storage now reports the repair, and the process starts the replica again.

| Option | Result |
|---|---|
| Repair first, with a replica that has no service | It could replay and take snapshots without the service's state |
| Replace the state of the running replica | A second way to start, for a rare case |
| Exit, for a supervisor to restart | A library has no supervisor |
| Start again in the process | Chosen. The wrapper of `run_node` becomes `FnMut`, and a service's handle publishes its artifacts again |

A start also prefers an own snapshot to a checkpoint that damage cuts short. The first version took any such snapshot. A
recovery test then started above a lost last block, which the recovery had abandoned, so the snapshot must now border on
an intact block unless a gap leaves no alternative.
