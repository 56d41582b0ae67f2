# Rotating `f + 1` keys made earlier backups useless for a recovery, and nothing said so

Found by a model tester of the operator's tools. `verify` passed such a backup, and its plan stayed at 2 of 3 signatures.

**Cause.** Only a quorum of the backup's epoch can close that epoch, and no check compared its keys with the group file's.

**Fix.** `verify` fails once the group file leaves no such quorum, while the group can still make a new backup. `plan` prints the same cause, and continues, since an operator who kept the old keys can sign.

**Test.** `backup_needs_retired_keys_once_no_quorum_of_its_epoch_has_current_ones`.
