# A recovery from a pruned backup without a usable snapshot left every service waiting

A lead of a model tester, reproduced on real processes with one flipped bit in each snapshot. `plan` listed the damage and succeeded, and every service then stayed `restoring`.

**Cause.** `plan` looked for a service only in usable snapshots, and checked only the blocks above them.

**Fix.** `plan` refuses if no usable snapshot covers the pruned blocks and any backup has a manifest with a service's state, even that of a damaged or uncertified snapshot.
`--damaged-blocks keep` accepts such a log, for services that store their state. `discard` cannot help, and is refused too.

**Cost.** One more option in that case. Without a readable manifest a backup does not show whether the group has a service, so `plan` only lists the missing state.

**Test.** `refuses_a_pruned_log_of_a_service_unless_an_intact_snapshot_covers_it` and `plans_from_a_pruned_log_without_the_snapshot_of_its_service_only_on_request`.
