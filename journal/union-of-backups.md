# A recovery keeps the union of its sources

## Problem

Three defects had one cause: a merge trusted or dropped a backup as a whole.

- A backup that no summary linked to the longest one was omitted, although its blocks had certificates. An archive's backup that was older than the others' retention period lost all its messages.
- `apply` replaced a log that the backup could not extend. It refused that at an archive, and told the operator to set `retention_s`, which discarded the blocks.
- Records above a backup's own damage were copied unchecked. One edited record made the merged backup invalid, and the error named the merged directory, so the operator could not tell which input to drop.

The model test in `random_merges.rs` was written first, with 16 blocks and two or three randomly pruned and damaged backups, and run on the earlier code without gaps in the inputs.

| Model | Failed seeds of 200, before | After, of 3,000 with gaps |
|---|---|---|
| The recovered log equals the provable blocks of the backups | 68 | 0 |
| The same, with a surviving disk that has no backup | 153 | 0 |
| One edited record is named, or costs no block of the others | 44, of which 25 blamed the merged backup | 0 |

The first oracle was too low by one block if a snapshot's own block had a certificate, so a few of the earlier failures may be its own.

## Options

| Option | Result |
|---|---|
| Keep the selection of linked backups, and add the others' ranges in a second pass | Two rules for which block counts, and the edited record still blocks the plan |
| Store a gap as damaged blocks | The list of damage is bounded, and such an archive supplied no earlier block |
| On an invalid merge, demote one source and repeat | It needs a copy of the log per attempt. A hostile member can withhold its backup anyway, so naming it is as good |
| **One descending pass over all sources** | Chosen. `ProvenLog` records, per source, the heights whose summary an anchor proves. Merges, imports, truncation and restores read only from it |

The pass keeps ranges and not summaries, so its memory does not grow with the log. It costs one more read of every record.
On 1.1 GB of 4 kB messages in memory, a model tester ran both releases alternately, three times each:

| Command | `96fea77` | With the pass |
|---|---|---|
| `backup create` | 4.7, 5.1, 4.7 s | 4.5, 4.6, 4.6 s |
| `backup verify` | 3.3, 3.6, 3.4 s | 3.3, 3.7, 3.8 s |
| `recovery plan` | 3.6, 3.6, 3.6 s | 4.0, 3.5, 3.7 s |
| `recovery apply` on an empty disk | 5.5, 4.9, 5.2 s | 5.6, 5.0, 5.3 s |

A few edits pass every check of one block, and only a replay with another backup's blocks refutes them, such as the start of a lane's range. The error then names the supplier of that record.

## Unverified data

`plan` printed `Unverified` and went on. It now refuses, like `restore`, and both use one list of parts.

- **A batch below a lost one.** The proposal was to refuse every block with a message at or below a lost batch, which is nearly every damaged block. Only a *kept* batch can be forged, so the rule
  is narrower: an intact batch directly precedes a lost one of its lane. A refusal of honest backups teaches operators to pass an option that also accepts an edited checkpoint.
- **A range below a gap** whose certificates need retired keys has no anchor. It needs the option. The head of a backup counts as an anchor unless retired keys alone could have attested it; see [the bug](bugs/restore-trusts-retired-keys.md).
- **The plan states the heights and the allowed parts of its backup.** It bound only the head, so `apply` accepted the longest backup in place of the merged one, and silently lost the merged ranges.
  The runbook's own example did that. The check is in `apply`, which verifies the backup anyway. In `sign` it would add a full read per round.

## A restore onto a log

It adds blocks below the disk's head, and leaves the signing state alone. Replacing the log by the union was rejected: without its pending batches the signing state must be dropped, and on several
members that would cause the disaster. Refusing a backup that is longer than the disk was rejected too, since a fresh backup of a running archive always is.

## Wrong guesses

- A block whose batches are intact but whose messages are not where its record says counted as damaged. As the first source it then hid an honest copy, and as the head it emptied the merge. It is false data.
- "Does another backup add anything" compared readable blocks. The longest backup can hold a block that only another one proves, so the comparison is now between two `ProvenLog`s. One seed of 400 found it.
- The plan chose between the merged and the longest backup by counting damaged blocks, and could prefer the longest. One seed of 1,900 found it. A merged backup now wins unless its state is less verified.
- A disk that shared no readable height with the backup was refused, with the advice to move it away, which lost its blocks. An import keeps only proven blocks, so it needs no comparison.

## Blocks without a certificate

A replay that stalls ends with blocks whose certificate belongs to a later block. `backup create` reported "0 messages" and succeeded. A backup now keeps the detached proof that the replica stores for them.
Without one, the blocks are listed as `uncertified_ranges`, and a merge or a restore keeps them beside their successor. The command fails only if they hold messages, because a copy of a running replica can end between a block and its certified child.
