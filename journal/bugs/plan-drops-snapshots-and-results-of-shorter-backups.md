# `recovery plan` dropped an archive's snapshots if a follower's backup was longer

Found by a model tester of the operator's tools. The services then had to replay the whole history, also under a version that they had dropped.

**Cause.** The merge took snapshots only from a pruned backup, and never merged for the sake of results.

**Fix.** It merges whenever another backup has newer confirmed snapshots, or proves a result that the longest does not.

**Test.** `plan_takes_the_results_and_snapshots_that_only_a_shorter_backup_has`.

**Cost.** `plan` writes a merged copy more often.
