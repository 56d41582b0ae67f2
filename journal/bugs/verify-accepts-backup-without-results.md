# `backup verify` passed a backup that lacked its results

Found by a model tester of the operator's tools. A copy without `results/`, or with an empty `.results` file, verified and restored with status 0 and no result.

**Cause.** The description listed only the log's heights, and the check visited only the files that existed.

**Fix.** Description 4 lists the stored and the proven indexes, and the size of each file of results and snapshots. `verify` and `restore` exit with 1 and name what is missing.
Plan format 4 lists what the planner saw, and `apply` refuses a copy that has less. `restore` and `apply` print each intact result that they omit, by cause.

**Tests.** `each_fault_in_a_file_of_a_backup_is_harmless_or_named`, `applies_no_copy_of_the_planned_backup_that_lacks_a_file`.

**Cost.** Earlier releases read neither format. Each command that verifies a backup now reads its results.
