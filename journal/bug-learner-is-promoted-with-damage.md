# A learner with a damaged block replaced the only archive

Found by a model tester of storage, on real processes. The learner was seeded from a backup with one flipped bit, and was promoted 0.1 s after it had listed the damage. No member could read those messages again.
The same happened when the learner omitted a batch that was damaged at a remaining archive, while the departing one rebooted.

**Cause.** The promotion compared only first heights, and a start knows no damage.

**Fix.** A learner without retention whose promotion removes a member first finishes the scrub of the blocks that it stored at its start. It then waits while a departing member claims its highest damaged block and states no damage from there on,
or has no link and is not in `snapshots.lost_members`.

**Cost.** After each start, such a learner reads its log once, at up to 256 MiB/s.

**Tests.** `learner_repairs_a_restored_block_before_it_replaces_the_only_archive`, `learner_waits_for_its_scrub_and_for_repairs_that_the_departing_member_can_supply`.

**Open.** An inventory states only the highest damaged height, so the learner waits for no repair at or below the departing member's (`learner_waits_for_a_repair_below_the_damage_of_the_departing_member`).
Waiting for every damaged block would never promote a learner that shares that damage. That proposal needs `--force`.

**A departing archive that cannot catch up.** The same tester found that an archive that was down for longer than `retention_s` never learns of the learner, which waited and advised starting it.
The wait protects the only copy, so it stays. The error and the runbook now name `snapshots.lost_members` for that case too.
