# A recovery from a backup with a damaged batch left every service waiting

Found by a model tester of the operator tools, with one flipped bit above the newest snapshot. Every command succeeded, and the group then replied `busy` for good.

**Cause.** A service needs every message above its snapshot, and a later snapshot needs `f + 1` services. The plan checked that a snapshot covers the pruned blocks, but not the damaged ones,
and no command could end the log below the damage.

**Fix.** `plan` refuses such a log if a snapshot has a service's state. `--damaged-blocks discard` plans from a copy that ends below the block, and `keep` is for services that have stored their
state after it. Neither is the default: the first loses confirmed messages, and a backup does not show whether the second works.

**Cost.** One more option in that case. Before its first snapshot a backup does not show whether the group has a service, so `plan` only names the block. If that is ignored, the
group needs a second recovery from the same backup.

**Test.** `ends_the_log_below_a_lost_batch_that_no_snapshot_covers` and `ends_the_recovered_log_below_a_lost_batch_on_request`.
