# Replacing the only archive with a learner dropped the archived history

Found by a model tester of the fix for lost records, on real processes: after one flipped bit, and without a fault if the first epoch was long and closed. The old blocks were then only on the removed disk.

**Cause.** The learner's replay stalled for 1 s, so it restored a snapshot. Its promotion then removed the archive before the backfill from one holder began. With a learner, `member propose` only warned.

**Fix.** A learner without `retention_s` does not ask to join while a member that its promotion removes claims the block below its first one. `member propose` and `approve` need `--force` if the only archive states damage.

**Cost.** A damaged or hostile departing member keeps that learner waiting until it is stopped, or the learner gets `retention_s`. The fetched records are unconfirmed.
A departing archive without a link claims nothing, like a dead one, so the learner does not wait for it; `drain` warns there.

**Attempt.** The learner also waited for each departing member without an inventory. That satisfied the open test, `archive_learner_waits_for_a_departing_archive_that_has_no_link_yet`,
but on real processes the learner of a stopped member was not promoted within the test's 90 s, and nothing ends that wait. It was reverted, since a dead member is the commoner fault.
A timeout would only cover shorter pauses. Not tried: the proposal could state the first height that the learner needs, which changes a governance record.

**Tests.** `archive_learner_that_lacks_blocks_is_promoted_only_once_the_departing_archive_is_stopped`, `archive_learner_lacks_the_retained_history_until_it_has_the_blocks_of_a_departing_member`, `learner_replaces_a_damaged_only_archive_only_by_force_and_a_backup_keeps_its_blocks`.
