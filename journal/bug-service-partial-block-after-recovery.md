# A partly committed block that a recovery lost stops the service

Found by a model tester of services. Services stopped within a block with `ROLLBACK` conflicts, and a recovery kept only its parent. They reported the parent's height, were not reset, and stayed `failing`.

**Cause.** Such a block is committed in parts, and no undo record is kept.

**Open.** The error and the recovery's steps name the reset, but the service does not continue by itself. An undo record was not attempted.

**Test.** `test_partly_committed_block_that_a_recovery_lost_is_undone` is an expected failure.
