# `recovery plan` selected a truncated or damaged backup beside a complete one

Found by a model tester of backups and recovery. The plan took a backup with 553 messages over one with 5,637, and copied a flipped bit to every empty disk.

**Cause.** Only the certified height was compared.

**Fix.** Backups are ranked by a usable snapshot and by missing blocks. The plan carries the newest blocks that the selected backup lacks.

**Cost.** `plan` verifies every backup.

**Test.** `selects_a_shorter_backup_that_has_the_history_which_a_longer_one_lacks`.
