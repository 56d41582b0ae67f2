# One unreadable sector failed every backup, even after the repair of its block

A lead of a model tester, reproduced on real processes with `EIO` on one page of the log. The error named the backup's file instead of the unreadable one.

**Cause.** A repair appends a new record, and a backup copied each segment whole, with the old record.

**Fix.** After a failed copy, the segment is copied page by page. A bad sector, as a start defines it, becomes damage, and the verification reports each block that is not repaired.
That needs a readable block after the sector, since nothing would reveal the loss of a log's last blocks. `restore` and `apply` still fail after any failed read.

**Cost.** A second, slower copy of that segment. For a sector in the newest commit area or after the last block, see `unreadable-log-end-fails-backup.md`. For snapshots see `unreadable-snapshot-fails-backup.md`.

**Test.** `copies_a_bad_sector_as_damage_and_reports_if_it_could_hide_the_first_or_last_block`.
