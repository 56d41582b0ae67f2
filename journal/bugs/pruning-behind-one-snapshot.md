# Blocks were pruned behind a single snapshot

Found by a model tester of services, after a group's first snapshot was confirmed.

**Cause.** The older of the two newest confirmed snapshots was selected with `take(2).last()`, which also returns a single one.

**Fix.** Pruning needs the second newest. Its first start comes one snapshot interval later.

**Test.** `single_confirmed_snapshot_allows_no_pruning`.
