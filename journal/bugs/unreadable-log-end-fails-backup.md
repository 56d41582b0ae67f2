# A bad sector in the newest signing state or after the last block fails a backup

Recorded by a model developer as the remainder of `unreadable-sector-fails-backup.md`. `backup create` named the unreadable file and wrote no usable backup, so a group could not be recovered from its only surviving disk.

**Cause.** The commit area has the segment's synced length and the prepared certificate. Without it, or without a readable block after the sector, the copy cannot tell which blocks it lacks, and the description could not say so.

**Fix.** The commit is read as at a start: its second copy replaces one bad page, and an older commit never replaces an unreadable one. If no copy is intact, the whole file is copied.
The description records that case, and a bad sector beyond the last block of either log. `create`, `verify`, `plan` and `apply` report it as damage.
`Lost: no message with a receipt` needs no change, because it rests on the signers' own disks, and `sign` fails after any failed read.

**Cost.** The description has format version 2; version 1 is still read. `create` exits with status 1 for such a backup, now also if both copies of the commit are readable but damaged.
A merged backup keeps the mark of any source.

**Tests.** `copies_a_log_with_a_bad_sector_in_its_signing_state`, `copies_a_log_with_a_bad_sector_after_its_last_block`, `copies_the_newest_signing_state_and_block_or_reports_an_unread_end` and
`reports_a_backup_without_the_signing_state_and_recovers_its_blocks`. On real processes, with `EIO` on the first page, the whole commit area or the last block's page, a recovery from that disk failed before the fix and succeeds with it.
