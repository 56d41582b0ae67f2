# The Python library restores each snapshot before it completes it

**Problem.** A model tester found three states that SQL can create and the restore could not rebuild: [a failing generated column](bugs/generated-column-blocks-restore.md),
[an index on the service's function](bugs/function-index-blocks-restore.md) and [a stored generated value](bugs/restore-changes-stored-generated-column.md).
Each snapshot was signed, and the log behind it was pruned. Earlier fixes had each covered one such state, so the list was not going to end.

**Invariant.** A snapshot completes only after exactly its lines have restored to equal objects, stored values and index errors, on a connection that no message has used.

## Options

| Option | Verdict |
|---|---|
| Reject the statements | It changes results, so replays and rolling upgrades diverge. It also needs a complete list |
| Put generated columns into every snapshot and the digest | It changes digests and the bytes of unaffected snapshots |
| Replay the service's `create_function` calls on the other connections | The check would pass, and a reset service would still lack the function |
| Write the snapshot to a file, and restore that | It needs the snapshot's size on disk as well, and a second restore after corrections |
| Feed each line to the restore as it is sent | Chosen. `Restorer` takes one line at a time, so the real restore and the check share all code |

The temporary database is unlinked once it is open and is never committed, so a kill leaves no file.

The check compares only the index errors of `integrity_check`. Equal rows have equal violations of constraints, and those count towards its limit of 100 errors.
If they reach it, or a generated column with a type makes the pragma fail, a table with an index on an expression fails the check, although that index may be intact.

## The model

`test_restore_model.py` runs random generated columns, constraints, indexes, functions and collations, with restores and undone blocks.
In 600 histories of 10 blocks, no restored copy answered differently. Of about 6,000 snapshots, 662 had corrections, 939 failed for a missing `prepare_connection`, and about 410 for
an index or a unique value that the rows do not determine, or a captured string. The generator aims at those cases.
It notices each of three planted bugs: no comparison of indexes, no corrections, and no generated values in the undo log.

## Limits

- Undoing the parts of a block, which takes a recovery and a conflict that resolves by `ROLLBACK`, is not checked. It rebuilds an index that the rows do not determine.
- A recovery whose members all have the log completes without its snapshots. A member that needs one waits until the cause is removed.
