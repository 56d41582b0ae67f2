# A restart during a replay from height 0 reports pruned blocks as damaged

Open. Found by a model tester of this round's fixes. A pruned replica that damage had set back to height 0 repaired its block, began to replay from an archive, and was restarted. Reads of its pruned heights and lookups of absent ids then got 503 until it pruned again.

**Cause.** Appending block 1 sets the manifest's first height to 1, but keeps the checkpoints. The next start uses the repaired checkpoint above the gap.

**Not attempted.** Dropping the checkpoints would discard the replica's only state if the archive failed. Restoring the first height needs a new manifest field, and the round had no time left to test one.

**Test.** `reports_no_pruned_block_as_damaged_after_a_restart_during_a_replay_from_height_zero` is expected to fail.
