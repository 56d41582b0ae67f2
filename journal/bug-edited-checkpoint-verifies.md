# An edited checkpoint passed `backup verify`

Found by a model tester of backups and recovery. A raised `replay_from_height` emptied the deduplication table, so a retry was saved twice.

**Cause.** Only the checkpoint's summary was compared with the log.

**Fix.** Verification replays the blocks from the genesis and from each snapshot, and compares the ledger, the number of live messages and the governance state.

**Cost.** One more pass over the block records per starting point.

**Test.** `refuses_a_checkpoint_that_omits_live_messages`.
