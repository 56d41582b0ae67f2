# A stopped only archive is removed without a warning

Found by a model tester of history, on real processes: after `drain` and a stop, `member propose --remove` succeeded silently, and no member kept the old blocks.

**Cause.** Only a member's own status has its `retention_s`, and `check_archives` reported a member that does not answer only for a change with a learner.

**Fix.** Every signer now warns about such a member, unless a remaining one is a ready and intact archive from height 1.
It does not refuse: a group without archives looks the same, so each replacement of a dead member there would need `--force`, which also disables the quorum check. The removal deletes nothing from the archive's disk.

**Cost.** A group without archives gets the warning too.

**Test.** `replacement_of_a_stopped_member_warns_unless_an_archive_remains`.

**Open.** The warning does not prevent the removal. Expected failure: `refuses_to_remove_a_stopped_only_archive`.
