# A restart during a replay from height 0 reported pruned blocks as damaged

Found by a model tester of the fixes. A pruned replica that damage had set back to height 0 repaired its block, began to replay from an archive, and was restarted. Reads of its pruned heights and lookups of absent ids then got 503 until it pruned again.

**Cause.** Appending block 1 sets the manifest's first height to 1, but keeps the checkpoints. The next start uses the repaired checkpoint above the gap.

**Fix.** The segment before the replay still has the former first height in its manifest. A start that uses a checkpoint above the gap restores that height, unless the replay has appended every pruned block.

**Cost.** The replica no longer serves the blocks of the partial replay, and fetches them again if it retains them.

**Tests.** `reports_no_pruned_block_as_damaged_after_a_restart_during_a_replay_from_height_zero`, `restores_the_first_height_unless_a_replay_from_height_zero_has_reached_it`.
