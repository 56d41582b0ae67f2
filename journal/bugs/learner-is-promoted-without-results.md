# A learner replaced the only archive without its results

A model tester found it. The learner lacked 6 to 97% of the results, if its backfill took over 5 s, or if the archive was down for a moment. Every member then answered `pruned`, and `drain` did not warn at the removed archive.

**Cause.** The promotion used the rule of readiness, which stops waiting for a sole holder after 5 s or when its claim disappears.

**Fix.** The reconciler releases a height only if the learner has its results and a certificate, or each departing member has [answered](../result-holdings.md) that it lacks them, or the result is denied.
The promotion compares the released heights with its own list of blocks, so a backfill cannot overtake it, and a restart begins with none. A learner without a service replaces no member that claims results.
`is_only_archive` now covers results, also at a removed replica. A learner no longer counts itself toward the quorum of claims.

**Cost.** The promotion waits up to 4.5 s longer, for the next inspection, and the learner reads its stored results once per start. If it lacks a result, a departing member that is down blocks it until `lost_members` names that member.

**Tests.** `test_learner_neither_denies_nor_drops_a_result_of_a_departing_archive_that_is_down`, `provable_results_are_neither_denied_nor_released_and_every_read_ends`,
`learner_with_every_block_waits_until_the_departing_member_has_released_the_results`, `learner_without_a_service_replaces_no_member_that_may_have_results` and `archive_is_the_only_one_until_another_has_its_results`.
