# One unreadable sector failed every start

Recorded by a model developer as the cost of `read-error-discards-data.md`.

**Cause.** A start scans the newest segment, and any failed read ended it.

**Fix.** A failed read still proves no damage, so the start continues only if it can do without the bytes. It must have the signing state,
the proofs up to that state's epoch, every proposal and batch of the prepared chain, and a checkpoint or snapshot. It deletes no file. Final
blocks in the sector are fetched from peers, and are read again if the sector recovers. A read that succeeds when repeated, or an unreadable
`identity`, means an outage, and fails the start as before. Recovery commands still fail after any failed read; for backups see `unreadable-sector-fails-backup.md`.

**Cost.** A batch in the sector that no commit vote covers is forgotten, as after damage; if it is the replica's own, the replica rejoins.
The start still fails if the sector holds a block that has a commit vote and is not final, since that may be a copy of a saved message.

**Tests.** `starts_with_a_permanently_unreadable_sector_in_the_log`, `loses_no_block_with_a_commit_vote_whichever_page_is_unreadable` and the
tests after it. Real processes ran with `EIO` on a random page of the newest segment, through `LD_PRELOAD`.

## In a snapshot's files

A model tester of disks found that an unreadable `manifest` or `standing` still failed every start, without naming the file. One such snapshot is now left out if another
has a standing. Its files are kept until a later snapshot is deleted, and a log that has no other state to replay from still fails the start.
The test is `opens_beside_one_unreadable_snapshot_and_keeps_its_files_until_a_later_one_is_deleted`.
