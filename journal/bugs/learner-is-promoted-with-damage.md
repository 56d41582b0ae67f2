# A learner with a damaged block replaced the only archive

Found by a model tester of storage, on real processes. The learner was seeded from a backup with one flipped bit, and was promoted 0.1 s after it had listed the damage. No member could read those messages again.
The same happened when the learner omitted a batch that was damaged at a remaining archive, while the departing one rebooted.

**Cause.** The promotion compared only first heights, and a start knows no damage.

**Fix.** A learner without retention whose promotion removes a member first finishes the scrub of the blocks that it stored at its start. It then waits while a departing member claims its highest damaged block and states no damage from there on,
or has no link and is not in `snapshots.lost_members`.

**Cost.** After each start, such a learner reads its log once, at up to 256 MiB/s.

**Tests.** `learner_repairs_a_restored_block_before_it_replaces_the_only_archive`, `learner_waits_for_its_scrub_and_for_repairs_that_the_departing_member_can_supply`.

**Second fix.** An inventory states only the highest damaged height, so the learner waited for no repair at or below the departing member's. It also considered only its own highest damaged height.
It now waits for each damaged height that a departing member claims, until that member's inventory names the height, or its response to the repair states the damage. Such a response counts only while the inventory states damage above it.

**Cost.** Two or more shared damaged blocks delay the promotion by at least 5 s. The learner waits until `snapshots.lost_members` lists the member if a shared damaged record is not that member's highest, since no response states it,
or if the record after a damaged block is lost, since no repair from one holder starts. Its status names that setting.

**Tests.** `learner_repairs_a_block_below_the_damage_of_the_only_archive_before_it_replaces_it` failed on real processes without the fix. `learner_waits_for_a_repair_below_the_damage_of_the_departing_member`,
`learner_does_not_wait_for_blocks_while_they_are_damaged_at_the_departing_member`, `learner_replaces_an_only_archive_with_which_it_shares_two_damaged_blocks`.

**Open.** If both copies of one block have different damage, the learner is promoted without the batches that only the departing member has
(`learner_fetches_the_intact_batches_of_a_block_that_is_also_damaged_at_the_departing_member`). A repair fetches a whole block, and merging it with the local batches was not attempted. That proposal needs `--force`.

**A departing archive that cannot catch up.** The same tester found that an archive that was down for longer than `retention_s` never learns of the learner, which waited and advised starting it.
The wait protects the only copy, so it stays. The error and the runbook now name `snapshots.lost_members` for that case too.
`learner_links_with_a_departing_archive_whose_next_block_is_pruned` is an expected failure.

**Open regression of the second fix.** Found by a model tester of snapshots, on real processes. A learner that is restored from the only archive's backup with two or more damaged records is not promoted,
because a holder returns an empty body for an unreadable record (`learner_does_not_wait_for_records_that_are_damaged_at_the_departing_member`). Shared batch damage can also cost a repair timeout of 10 s per block (seen once, no test).
The second fix stays: the old bug lost readable messages, while this wait loses none, and `snapshots.lost_members` ends it. That setting also ends the wait for possible repairs.
Skipping every height below `last_damaged_record_height` would restore the loss. A fix needs a response that states a damaged record, which was not built.

**Later.** The fetchers named here were replaced, which closed the open points about fetching. See `../one-reconciler.md`.
