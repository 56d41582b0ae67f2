# Replacing a damaged only archive with a learner dropped the archived history

Found by a model tester of the fix for lost records, on real processes. After one flipped bit, the old blocks were only on the removed disk.

**Cause.** That fix let the learner discard its replay and restore a snapshot. Its promotion then removed the archive before the backfill began. With a learner, `member propose` only warned.

**Fix.** A learner without `retention_s` restores no snapshot while the peers that claim block 1 are all damaged and at most `f`. `member propose` and `approve` need `--force` if the only archive states damage.

**Cost.** That learner stalls with an error until it gets `retention_s`. In a group without another archive, a hostile member can cause the same by claiming to be a damaged one.
Letting the promotion wait for the backfill would stall too, since the backfill ends at the damage.

**Tests.** `archive_learner_restores_no_snapshot_above_the_blocks_of_a_damaged_only_archive`, `learner_replaces_a_damaged_only_archive_only_by_force_and_a_backup_keeps_its_blocks`.
