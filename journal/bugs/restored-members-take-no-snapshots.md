# A rolling replacement left no certified snapshot

Found by a model tester of the core, on real processes. Four of seven members were replaced in turn while one message was live. The next two could not sync until it expired.

**Cause.** A snapshot's deduplication table was rebuilt from stored blocks only, so a restored replica took none while a restored entry was live. Each replaced member held
only the snapshot that it had downloaded, and the signatures of the replaced keys no longer verified.

**Fix.** The restored entries are streamed from the newest intact snapshot on the disk. A snapshot consists of the live ones and then those of the later blocks, which are the same bytes as on every other replica.
The restored checkpoint still stays the newest in the log, so those blocks are not pruned.

**Cost.** See [the first version's memory use](restored-entries-outside-memory-cap.md).

**Test.** `restored_replica_takes_snapshots_while_restored_messages_are_live`.
