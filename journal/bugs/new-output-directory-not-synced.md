# The entry of a new output directory was not synced

A model tester of the operator's tools suspected it, and a model developer confirmed it from the commands' `fsync` calls. POSIX then permits a power loss to remove a completed backup.

**Cause.** `backup create` and `recovery plan` synced no parent of a new directory, and storage synced only the innermost one.

**Fix.** The parent of each new directory is synced. For an output directory, a parent without read permission is skipped.

**Cost.** One `fsync` per new directory.

**Test.** `backup_and_restore_sync_the_parent_of_each_new_directory`.
