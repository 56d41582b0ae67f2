# Restored deduplication entries were outside the declared memory cap

Found by a model's review of the fix for [restored members that took no snapshots](bug-restored-members-take-no-snapshots.md).
A ledger that restored 100,000 entries retained 6.0 MB, against 3.4 MB of declared `deduplication_bytes`.

**Cause.** That fix kept the entries' encoding, 29 bytes each, beside the table. Counting it would add 55 MiB to a cap that has 11 MiB to spare.

**Fix.** The ledger keeps only the table. While it has restored entries, the snapshot thread streams the live entries of the newest earlier snapshot, then adds those of the later blocks.
It skips a snapshot with a damaged chunk in the replica's state, and one whose summary the next stored block does not name as `previous`.

**Cost.** The earlier snapshot's entries are read twice per snapshot. A restored replica without an intact snapshot logs a warning and takes none until its restored entries expire, as in `66b9789`.

**Tests.** `restored_ledger_stays_within_the_declared_deduplication_bytes`, `opens_the_intact_replica_states_below_a_height_newest_first`. The rolling replacement still passes on real processes.

## Open: the peak while a checkpoint is loaded

As in `66b9789`, a restore reads the whole replica state into one buffer, builds the new table beside the old one, and encodes the buffer again as one log record.
A restart reads that record whole. The buffers are then freed, but `MemoryBudget` does not count them.
A fix needs `Checkpoint::state` to be streamed through state sync, storage and recovery; it was not attempted.
`restore_peaks_within_the_declared_deduplication_bytes` is an expected failure. It measures one buffer and the table against that component, not a process against the whole cap.
