# An unreadable sector in a redundant snapshot left no usable backup

Found by a model tester of replicas, on real processes with `EIO` on one page of the older snapshot. The error named the output file, and `recovery plan` refused the backup, which had no description.

**Cause.** `copy_snapshots` reported a failed read as a failed write, and stopped.

**Fix.** After a failed copy it reads the source again. If that fails too, `backup create` stores an empty file, which verification treats like any other damage. `restore` and `apply` still fail, and name the source.

**Cost.** As for other damage, `create` exits with status 1, but the backup is usable.

**Test.** `copies_an_unreadable_snapshot_file_as_damage`.
