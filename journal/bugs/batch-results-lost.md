# Python's `submit_messages` lost the results of saved messages

Found by a model tester of publicly known failure patterns. If the input raised, or the main thread had returned, 4,096 messages
were saved and the caller got no receipt.

**Cause.** No exception kept the results, and `ThreadPoolExecutor` refuses jobs after the main thread ends.

**Fix.** Chunks run on the client's own threads. An exception of the input becomes the cause of a `BatchError` with every result.

**Test.** `test_keeps_results_if_input_raises` and `test_submits_after_main_thread_has_returned`.
