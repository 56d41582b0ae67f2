# A stopped only archive is removed without a warning

Found by a model tester of history, on real processes: after `drain` and a stop, `member propose --remove` succeeded silently, and no member kept the old blocks.

**Cause.** Only a member's own status has its `retention_s`, and `check_archives` reported a member that does not answer only for a change with a learner.

**Fix.** Without a learner, every signer refuses to remove or replace such a member, unless a remaining one is a ready and intact archive from height 1. A first fix only warned, because a group without archives
looks the same and `--force` also disables the quorum check. `--allow-unreachable` now waives this check alone. The check was also skipped if another departing member answered as an archive.

**Cost.** A group without archives needs the option for each removal of a dead member.

**Test.** `refuses_to_remove_a_stopped_only_archive`, seen failing without the refusal, and `replacement_of_a_stopped_member_warns_unless_an_archive_remains`.
