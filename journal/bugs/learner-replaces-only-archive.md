# Replacing the only archive with a learner dropped the archived history

Found by a model tester of the fix for lost records, on real processes: after one flipped bit, and without a fault if the first epoch was long and closed. The old blocks were then only on the removed disk.

**Cause.** The learner's replay stalled for 1 s, so it restored a snapshot. Its promotion then removed the archive before the backfill from one holder began. With a learner, `member propose` only warned.

**Fix.** A learner without `retention_s` does not ask to join while a member that its promotion removes claims the block below its first one. `member propose` and `approve` need `--force` if the only archive states damage.

**Cost.** A damaged or hostile departing member keeps that learner waiting until it is stopped and declared lost, or the learner gets `retention_s`. The fetched records are unconfirmed.

**Second find.** A departing archive without a link claimed nothing, so its pause or restart, before or during the fetch, let the promotion remove it.

**Attempt.** The learner also waited for each departing member without an inventory,
but on real processes the learner of a stopped member was not promoted within the test's 90 s, and nothing ends that wait. It was reverted, since a dead member is the commoner fault.
A timeout would only cover shorter pauses. A first height in the proposal was rejected: it is unknown if the archive is paused at the proposal, and 66b9789 has stored that record's encoding.

**Second fix.** Only the operator can distinguish a paused member from a lost one. A learner without `retention_s` that lacks block 1 waits for each departing member without an inventory, unless
`snapshots.lost_members` lists it. Its status names that setting, and so do `member propose` and `approve` if the member does not answer. `--settings-from` does not copy it.

**Cost.** Replacing a dead member with an archive needs that setting if no remaining member has block 1. Other replacements are unchanged.

**Tests.** `learner_keeps_the_history_of_an_only_archive_that_is_stopped_at_its_start`, `archive_learner_waits_for_a_departing_archive_that_has_no_link_yet`,
`learner_replaces_an_unlinked_member_if_it_has_block_1_or_retention_or_the_member_is_lost`, `archive_learner_that_lacks_blocks_is_promoted_only_once_the_departing_archive_is_declared_lost`,
`archive_learner_lacks_the_retained_history_until_it_has_the_blocks_of_a_departing_member`, `learner_replaces_a_damaged_only_archive_only_by_force_and_a_backup_keeps_its_blocks`.
