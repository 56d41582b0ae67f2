# The undo of a lost block drops an unrecorded index that the block changed

Found by a model tester of the fixes, on real processes. A message had created a UNIQUE index on an initial table under 66b9789. A partly committed block renamed its column or dropped it, and a recovery lost that block. Three services then lacked the index and one had it, although all were `current`.

**Cause.** `list_local_objects` reads the schema after the lost parts, when the index is recorded or absent. `stockade_undo` lacks its earlier statement.

**Open.** No fix was attempted. The first part would have to store the unrecorded indexes, which changes the undo log's format.

**Test.** `test_undone_block_restores_a_released_index_that_it_changed`; its rename and drop cases are expected failures.

**Later.** `test_undone_block_restores_a_released_index_that_it_changed` is now an ordinary test, and passes.
