# Snapshots and results were readable by every user

Found by a model tester, in a data directory that already existed with mode 0755, under a umask of 022.

**Cause.** Only a new data directory got mode 0700, and `snapshots/`, `initial-state/` and `results/` got the default one.

**Fix.** They are created with mode 0700, and a start restricts existing ones. The data directory keeps its mode, since it may be a mount point or hold other files.

**Test.** `snapshots_are_private_in_an_existing_data_directory`.
