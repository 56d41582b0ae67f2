# A backup with an unchecked checkpoint was verified and restored

Found by a model tester of the fixes. A hostile member marked block 1 as unconfirmed and removed the live messages from its checkpoint. `backup verify` and `restore` succeeded, and a retry halted the group or got a second receipt.

**Cause.** The replay ended at an unconfirmed record, and only `recovery plan` read `is_state_verified`. `restore` also accepted a replay that damage or pruning had prevented. The replay trusted the unchecked record of a block with a damaged batch and the message locations of an unmarked record, and compared only the number of live messages.

**Fix.** The replay that verifies the state executes every block from its batches, and compares every live entry. A replay across a damaged block verifies nothing. `create`, `verify` and `restore` fail unless the state is verified.

**Cost.** Restoring a backup in which no snapshot follows the newest damaged block needs `--allow-unverified-state`. Verification reads and decodes the batches of that replay a second time.

**Test.** `refuses_a_confirmed_record_that_locates_a_message_at_its_duplicate`, `checks_the_checkpoint_by_executing_unconfirmed_blocks`, `does_not_restore_an_edited_state_that_damage_makes_unverifiable` and `refuses_a_checkpoint_that_replaces_a_live_message`.

## A checkpoint that was edited together with an unsigned snapshot

A replay from an earlier release's snapshot counted as a verification, although nothing signed covers that snapshot.

**Fix.** `is_state_verified` needs a replay from the genesis or a certified snapshot, so `restore` refuses such a backup. `create` and `verify` print `Unverified`, and succeed as in those releases.

**Cost.** An intact one is indistinguishable, so restoring any pruned backup of an earlier release needs `--allow-unverified-state`.

**Test.** `refuses_a_checkpoint_that_was_edited_together_with_an_unsigned_snapshot`. Three tests that restore such a backup now call `restore_trusted_backup`.
