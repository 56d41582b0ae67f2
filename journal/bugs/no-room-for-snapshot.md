# A paused replica had no room for the snapshot that it needed

Recorded by a model developer as a remainder of `full-disk-never-pruned.md`.

**Cause.** The replica kept its two obsolete snapshots until the download was confirmed. The failed download also stayed on the disk, and
kept it completely full.

**Fix.** A download starts only if it fits, and is deleted if a write lacks space. If it replaces the log and would fit in place of the older
snapshots, those below the newest confirmed one are deleted. That one stays, so the stored log still has a state from which it continues.

**Cost.** Until the download is confirmed, the replica has one confirmed snapshot, and prunes nothing more after a restart. A file system
without room for two snapshots still cannot restore one; it could never prune either.

**Tests.** The simulator's `snapshot_space.rs`, and `refuses_a_download_that_exceeds_the_free_space_and_deletes_its_chunks`. A real replica on a
`tmpfs` with 30 MiB free restored a snapshot of 90 MB within 4 s of its start.
