# One flipped bit in a backup's height index made the whole backup unusable

Found by a model tester of the operator tools. `verify`, `restore` and `plan` failed with "cannot write: Bad file descriptor", although the log was intact. A flipped bit in the description had the same effect.

**Cause.** A damaged index entry is rebuilt by writing it, and a backup is opened read-only. The description had one copy.

**Fix.** A read-only copy keeps rebuilt entries in memory. A backup has a second description, which is read if the first is damaged.

**Cost.** One more small file. Backups of earlier releases have only one description.

**Test.** `uses_a_backup_whose_height_index_or_description_is_damaged`.
