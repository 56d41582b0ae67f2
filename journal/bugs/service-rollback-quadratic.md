# Conflicts that resolve by `ROLLBACK` took quadratic time in `stockade-service`

Found by a model tester of the clients and services. 4,000 messages, of which a trigger rejected half, took every service down for 30 s.

**Cause.** Each conflict undid the block, which then started again.

**Fix.** After a conflict, the messages up to it are applied again and committed, with their results in `stockade_partial_block`. Only a commit survives such a conflict.
The height changes with the last part. Until then queries and snapshots are refused, and the same block continues after a restart. Rewriting `ROLLBACK` to `ABORT` was rejected, because the
library could then not tell such a conflict from an error that fails the block.

**Cost.** One commit per conflict. The same burst takes 0.6 s.

**Test.** `test_rollback_conflicts_run_no_message_more_than_twice` and `test_block_that_is_interrupted_after_a_rollback_conflict_is_hidden_and_continues`.

`service-partial-block-after-recovery.md` describes how the parts of a lost block are undone.
