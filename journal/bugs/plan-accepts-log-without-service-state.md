# `recovery plan` accepted a pruned log without the service's state

Found by a model tester of the operator's tools, with the backup of a pruning follower. No member became ready after the recovery.

**Cause and fix.** The check inferred a service only from the manifests of snapshots. Stored results now show one too.

**Test.** `results_show_that_a_pruned_log_without_a_snapshot_needs_one`.
