# No member started after a second recovery from one backup

A model tester of the clients recovered a group, lost its disks again, and recovered from the same backup with `--discard-later-epochs`. Every command
succeeded, and every replica then exited because its log contradicted its group file.

**Cause.** `recovery apply` rewrote the group file only if the epoch's digest differed. Both plans gave the same epoch with different closing headers.

**Fix.** It compares the closing headers, each of which also names its epoch.

**Test.** `members_start_after_a_second_recovery_from_one_backup`.
