# A backup's report omitted its suspended results

Found by a model tester. For a member with wrong results at 1 and 42, `backup create` printed "results at indexes 0, 43 to 52" and no warning, although a recovery also restored 2 to 41.

**Cause.** `inspect_results` skipped suspended results like withdrawn ones.

**Fix.** It lists them separately. `backup create` and `verify` print `Suspended:`, and `suspended_result_indexes` with `--json`. That reads their bodies once more.

**What remains.** The description does not list them, so damage to their bodies shortens that line but is no reported loss.

**Test.** `inspection_of_a_contradicted_members_backup_lists_its_suspended_results`.
