# Blocks were pruned behind a single snapshot

Found by a model tester of services, after a group's first snapshot was confirmed.

**Cause.** The older of the two newest confirmed snapshots was selected with `take(2).last()`, which also returns a single one.

**Fix.** Pruning needs the second newest. Its first start comes one snapshot interval later.

**Test.** `prunes_only_behind_the_older_of_two_certified_snapshots`, which had expected the wrong permission.
