# A partly committed block that a recovery lost stops the service

Found by a model tester of services. Services stopped within a block with `ROLLBACK` conflicts, and a recovery kept only its parent. They reported the parent's height, were not reset, and stayed `failing`.

**Cause.** Such a block is committed in parts, and no undo record is kept.

**Fix.** Each part stores the rows that it adds to the digest and removes from it in `stockade_undo`. Another block at that height first restores a snapshot that is computed from them.
The parts are matched by all fields of their messages, since a recovered log can have the same ids with another time.

**Cost.** A part writes each changed row twice more. The undo takes time and disk space for the whole state. One more name is reserved.

**Test.** `test_partly_committed_block_that_a_recovery_lost_is_undone`, `test_undone_block_leaves_none_of_its_rows_or_schema_changes` and `test_partly_committed_block_is_applied_again_if_its_time_differs`.

**Second find.** A model tester of the fixes saw the undo drop an index that a message had created under 66b9789, since a restore creates only initial and recorded objects.
The undo now takes the unrecorded indexes from the database. One that the lost part itself dropped or rewrote is still not restored.
Test: `test_undone_block_keeps_an_index_that_a_message_created_in_a_released_database`. The tester's case passes on real processes.
