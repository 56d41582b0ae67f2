# A read error at a start discarded intact data

Found by a model tester of storage. One `EIO` on `identity` or on a segment made a replica rename its log and overwrite
the salt that verifies it; on all members, 0 of 3,001 saved messages remained. One `EIO` during the replay left the
deduplication table incomplete, the next checkpoint made that permanent, and a retried message aborted the replica at every start.

**Cause.** Storage treated a failed read as damaged bytes, and the replay ended silently at its first error.

**Fix.** Only bytes that were read, or the end of a file, prove damage. `Disk` records failed reads, and every decision
that discards data checks the record first, so the start fails and names the file. The same mistake deleted backfilled
segments, snapshots with an unreadable manifest, and unordered batches during pruning. A damaged `identity` moves with its log.

**Cost.** A sector that is permanently unreadable failed every start; see `unreadable-sector-fails-start.md`.

**Tests.** `crates/stockade-storage/src/tests/read_errors.rs`, and `fails_to_open_if_the_read_of_a_manifest_fails`.
