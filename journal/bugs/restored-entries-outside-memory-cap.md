# Restored deduplication entries were outside the declared memory cap

Found by a model's review of the fix for [restored members that took no snapshots](restored-members-take-no-snapshots.md).
A ledger that restored 100,000 entries retained 6.0 MB, against 3.4 MB of declared `deduplication_bytes`.

**Cause.** That fix kept the entries' encoding, 29 bytes each, beside the table. Counting it would add 55 MiB to a cap that has 11 MiB to spare.

**Fix.** The ledger keeps only the table. While it has restored entries, the snapshot thread streams the live entries of the newest earlier snapshot, then adds those of the later blocks.
It skips a snapshot with a damaged chunk in the replica's state, and one whose summary the next stored block does not name as `previous`.

**Cost.** The earlier snapshot's entries are read twice per snapshot. A restored replica without an intact snapshot logs a warning and takes none until its restored entries expire, as in `66b9789`.

**Tests.** `restored_ledger_stays_within_the_declared_deduplication_bytes`, `opens_the_intact_replica_states_below_a_height_newest_first`. The rolling replacement still passes on real processes.

## The peak while a checkpoint is loaded

As in `66b9789`, a restore read the replica state into a growing buffer, built the new table beside the old one, and copied the buffer twice more to store it. A start could hold three such buffers and two tables. `MemoryBudget` counted one table.

**Fix.** Storage writes and reads a checkpoint with one buffer, and a start frees the unreplayed checkpoints before it builds the table. At most three tables or buffers then exist together, and `deduplication_bytes` counts them: 97 bytes per live message.

**Cost.** The declared cap grows by 120 MiB at the default `max_live_messages`, further from its target of 768 MiB; no replica uses more. Streaming the state through state sync, the log's record format and recovery would avoid that, and was not built.

**Tests.** `restore_peaks_within_the_declared_deduplication_bytes`, which now includes the replaced table, and `holds_one_copy_of_a_checkpoint_to_store_or_recover_it`. They measure components, not a process.
`default_configuration_of_40_members_declares_1056_mib` asserts the exact sum. It replaces a test that subtracted the newly counted terms before it compared the rest with the target.
