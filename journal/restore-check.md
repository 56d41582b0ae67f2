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

## Cost

One table of 82-byte rows with one index, through `State`, while another thread applies a block of 20 updates every 50 ms. SQLite 3.40.1, on cores that other jobs shared, so times vary by a factor of two.

| Rows | Library | Runs | Duration | CPU | After the last row | Temporary file | Added memory | Block: median, 99%, maximum |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 0b23896e | 3 | 0.03 to 0.04 s | 0.01 s | 0 | 0 | 0.3 MB | Too few blocks |
| 1,000 | First version | 3 | 0.08 to 0.11 s | 0.05 s | 0.02 s | Below 1 MB | 0.7 MB | Too few blocks |
| 100,000 | 0b23896e | 3 | 1.5 to 3.5 s | 0.9 to 1.6 s | 0 | 0 | 2.3 MB | 11 to 28, up to 151, 151 ms |
| 100,000 | First version | 3 | 10 to 14 s | 5.5 to 7.6 s | 1.6 to 2.6 s | 11 MB | 15 MB | 13 to 19, up to 114, 255 ms |
| 3,000,000 | 0b23896e | 1 | 26 s | 19 s | 0 | 0 | 3 MB | 13, 60, 103 ms |
| 3,000,000 | With a cached decoder and statement | 1 | 238 s | 167 s | 61 s | 336 MB | 279 MB | 12, 40, 1,054 ms |
| 3,000,000 | Also without [the leak](bugs/cursor-references-leak.md), on a less loaded core | 1 | 134 s | 123 s | 46 s | 336 MB | 6 MB | 4, 13, 25 ms |

So a snapshot takes about six times the CPU, and a file of the database's size. The first chunk, which blocks wait for, took at most 6 ms. Without a snapshot, the last run's blocks took 3 ms in the median.
The read transaction lasts longer too, so the WAL holds that period's writes: 431 MB in the last run. A replica takes fewer snapshots if they outlast their interval.

The log's first message waited for the snapshot of the initial state, so the check [stalled it](bugs/initial-state-stalls-first-message.md).

## The model

`test_restore_model.py` runs random generated columns, constraints, indexes, functions and collations, with restores and undone blocks.
In 750 histories of 10 blocks, no restored copy answered differently. Of the about 6,000 snapshots of the first 600, 662 had corrections, 939 failed for a missing `prepare_connection`, and about 410 for
an index or a unique value that the rows do not determine, or a captured string. The generator aims at those cases.
It notices each of three planted bugs: no comparison of indexes, no corrections, and no generated values in the undo log.

## Limits

- Undoing the parts of a block, which takes a recovery and a conflict that resolves by `ROLLBACK`, is not checked. It rebuilds an index that the rows do not determine.
- A recovery whose members all have the log completes without its snapshots. A member that needs one waits until the cause is removed.
