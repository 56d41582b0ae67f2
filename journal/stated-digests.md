# Digests of the kept results in the log

## Problem

A recovery takes only what `f + 1` current keys have signed. Two things of a single backup therefore had no proof:
results whose certificates have retired keys, and the [statements](kept-roots.md) of pruned results, which nobody had signed. Without the statements, no archive's or follower's proof outlasted the next change of keys.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Store `f + 1` signatures of each page of statements | It covers the statements, but the signatures have no date. Keys that are retired just before the loss void them |
| Let the plan state the backup's digest | The signers could check no more than `apply` does |
| A governance record with each window's statement and `f + 1` signatures | It needs a rules version, a member that collects the signatures, and a pass over the results from before the upgrade. A pruning member's backup lacks the old records |
| **Each member orders a digest of all its statements in its own lane** (chosen) | The lane is the signature, and the block is the date. Every release ignores a record that it cannot decode, so no version changes. The newest records cover the whole history |

## Design

- The members need not agree on a height. A restore compares each record with the backup, and takes the heights that `f + 1` lanes cover.
- Those lanes must be of one epoch, since each epoch can have `f` other hostile members. A member therefore repeats its record in a new epoch, and after each snapshot, which keeps one among the retained blocks.
- One digest would be void after any difference in any window. A record has up to 64, each of at least 524,288 blocks.
- A summary does not cover a block's records, so a restore reads them only from blocks whose batches it has verified.
- An equal statement covers a backup's roots only if it follows from them. Otherwise true statements would vouch for false roots beside them.
- The first version ordered its record as soon as the newest two windows were inspected. After a start, that record lacked the older statements and matched no disk. It now waits for all first inspections, for up to 10 s.

## Costs

A member orders 65 bytes, plus 32 per part, at most every 10 s while it has new results, and at most every second after a snapshot or an epoch change.
A start reads all files of statements once. A restore reads the log downward until the records cover the rest, which is the whole log if it has none.

## What remains

- No record covers the last 15 s. Those results need a certificate with current keys, or a snapshot from which the services recompute them.
- A backup that differs from the members in one window, by damage or a withdrawal, loses that part. `apply` prints the heights.
- A backup of an earlier release has no such records.
