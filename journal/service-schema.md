# `stockade-service` has one schema

**Problem.** A service's state depended on its local `schema` and on the release that had created its database. The record in `stockade_schema` is a difference from the running `schema`,
so an edit changed what a replay or a restore built, but never reached an existing database. Six known issues had this cause, and each earlier fix had moved it ([history](bugs/service-edited-schema.md)).

The model test was written first: random DDL and DML, while one copy is restarted, edited, restored, reset, replayed or loses a partly committed block.
On the old code 40 of 40 seeds failed, and 14 of 40 without any look at `sqlite_schema`. On the new code 500 of 500 pass, and 40 run in CI.

**Invariant.** A database that opens has exactly the objects that a restore of its snapshot creates, and its initial objects never change.

## Options

| Option | Result |
|---|---|
| Refuse DDL in messages | Breaks the documented API and the replay of existing logs. An edit also diverges without any DDL |
| A digest without the record | The snapshots still differ, so they are disputed |
| Store a digest of the initial objects | Detects an edit, but cannot say what to revert |
| **Store the initial statements** | Chosen. The refusal names each statement to add, remove or replace |

The first open of an earlier format has nothing stored, so it compares the objects with `schema` plus the record. It creates missing views and non-unique indexes, which constrain no row,
and refuses everything else in a transaction that it rolls back. `PRAGMA user_version` had been written before that transaction, and moved into it.

With fixed initial objects, the record is a function of the current objects. That deleted the tracking of changed row ids, the sentinel view that kept them unique, the cache of listed objects and the override for undone blocks.

## What the design missed

- **The search for orphaned objects had to stay in the converter.** It records the index of a dropped table, and that row is in the digest of databases that the previous release converted.
- **Initial objects needed normalized text.** An edit of whitespace is allowed, and otherwise shows in `sqlite_schema.sql`. A service that puts that text or the order of its rows into a result sees one change at the upgrade.
- **The first advice did not always work.** In 6 of 200 histories the edited `schema` was refused again, because the converter recognizes a dropped trigger only with an unedited one. The advice now removes such triggers too.
  An index on a column that a message added also needs the table's statement.
- **A new member with an edited `schema` can be detected.** It has nothing to compare locally, but the digest of its initial objects is part of `runtime_version`, which the members compare.
- **The documented repair of a corrupt index could copy it.** `INSERT OR IGNORE ... SELECT *` into an empty table copies the index's entries. The error says to name the columns.
- **The ledger's view cannot be deleted,** since databases have it. Only its use was.

Refusing a record that a replay would not write was considered and dropped: such databases agree with each other and with their snapshots, and an empty service now restores instead of replaying.

## Old databases

The real code of both earlier releases wrote 200 random histories of each of four kinds. 12 of each are fixtures.

| Written by | Result |
|---|---|
| Format 1, rows only | 200 open with the same digest and snapshot |
| Format 2, with DDL and partial blocks | 200 open with the same digest and snapshot, and the next seven blocks give the old code's results and digests |
| Format 1, with DDL | 200 open at once or after one refusal, and equal their restore |
| The same, converted and continued by format 2 | 200 likewise, with the same snapshot |

A model tester then edited `schema` between the blocks of format 2, in 1,335 histories. 811 opened at once and 519 after the named edit, all with their snapshot and equal to their restore.
In 5, format 2 had recorded an edited constraint that the table never got, so no `schema` describes them. Their refusal had blamed another program; it now says to replace the table with a message, which repaired all 5.

On four real processes, services of format 1 applied `CREATE INDEX`. Each upgraded one was refused, opened after the named edit, and a reset one restored a snapshot and stayed `current`.

## The ledger

A reset ledger cannot know which release began the log, and two fixes had guessed it from a view and from block 1. Admission now reads only the replicated rows: before the activation, only the issuer's
version 2 is admitted. Nobody else has money then. The implicit activation needs every member's answer, so a new group with a silent member needs `activate`. That is the cost.

## `initialize_state` at later starts

At first every start ran it, to learn the objects that it creates. A service that imports its initial rows from a file then no longer started once the file was gone, and 300,000 rows raised a start from 1.5 s to 2.2 s.
It now runs only if `schema` alone does not give the stored initial objects. A database of format 2 with an empty record shows them too; with another record, the previous release had already run it again.

The cost: if `initialize_state` gains its first object, existing members do not refuse it. They keep their objects, and a new member is `diverged` by its `runtime_version`, as it is by its digest after an edit of the rows.

## Cost

Each start runs `schema` on a temporary database, and the first one checks all indexes. Storing the digest and the newest outcomes raises an empty block from 43–66 µs to 79–81 µs of CPU.
A block of 160 messages took 5.6 ms in three runs, against 5.6–8.9 ms before, on a busy machine. Hashing `repr(message)` for every block had first cost about 1.4 ms more.
