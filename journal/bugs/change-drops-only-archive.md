# Removing or replacing the only archive dropped the history without a warning

Found by a model tester of the operator's tools, on real processes without any fault. The new archive restored a snapshot, and `drain` at the old one did not say that its disk had the only copy of the earlier blocks.

**Cause.** An approval checked only the quorum. `drain` always failed on a removed replica, and printed its warning only on success.

**Fix.** `member propose` and `approve` ask the departing members for their oldest block, and refuse without `--force` if no remaining archive that answers has it. With a learner they warn, since its settings are not known yet.
`drain` works on a removed replica, and warns unless a ready member is an archive from height 1.

**Cost.** A hostile member can claim to be the only archive, so that its removal needs `--force`. An approval waits up to 5 s for a departing member that does not answer, and then does not refuse.

**Test.** `only_archive_is_removed_only_by_force_and_drains_once_a_quorum_is_ready`.
