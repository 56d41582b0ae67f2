# Queries of a changing value took up to 25 s

A lead of a model tester of the clients: 300 ms round trips, one of four members paused, and a value that changes in every block.

**Cause.** A repeated query asks for a height that is twice the blocks of the last round ahead. That round included an epoch check and a hedge for the paused member. The height was
then over 3 s ahead, so Python's calls timed out just before their answer, and the search began again.

**Fix.** Both clients ask a quorum at once for a common height, and check the epoch in the background between such rounds. The check after the answer is unchanged.
In the same scenario with six Python readers, the maximum fell from 12.4 and 12.8 s in two runs to 4.5 s in one.

**Cost.** A repeated round takes `q` queries instead of `f + 1`.

**Test.** `query_of_a_common_height_does_not_wait_for_an_epoch_check` and `test_asks_quorum_for_common_height_without_waiting_for_epoch_check`.
