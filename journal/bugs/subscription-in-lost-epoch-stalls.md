# A subscription in an epoch that a recovery lost stalled

Found by a model tester of the clients. On real replicas, the subscription raised `HistoryReplaced` only when the recovered log had reached its height.

**Cause.** No closing header excludes a block of a lost epoch, so the client asked the members for that height, and retried `not_found`. It also waited forever if some
members had pruned the block and too few had it, since neither answer had a quorum.

**Fix.** `not_found`, `pruned` and another summary all count against the position, and `f + 1` of them end the subscription. Keeping it still needs a quorum.

**Cost.** A position that `f + 1` members have pruned counted as lost, even if the others had it, until `archive-replay-reports-replaced-history.md`.

**Test.** `subscription_in_a_lost_epoch_fails_before_the_recovered_log_reaches_its_height` in both clients, and
`subscription_at_a_pruned_block_continues_after_a_recovery_only_if_an_archive_proves_it`.
