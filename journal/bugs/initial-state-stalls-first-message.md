# The first message stalled a service with a large initial state

A model tester found that the log's first message took 11.6 s with a Python service of 300,000 initial rows, and 35 s with a million. Meanwhile the replicas were `lagging` and replied `busy`.

**Cause.** The applier wrote the whole state to `initial-state/` before it applied that message, and the [restore check](../restore-check.md) had made a snapshot six times slower.
A timeout of 2 s per chunk bounded nothing in total, and discarded the state if the check's last step exceeded it.

**Fix.** The snapshot thread writes that state, like any snapshot. The message waits for it at most 2 s in total. A replica that needs the state waits for the end of the write.

**Cost.** A crash during a write of more than 2 s leaves no initial state. If all replicas crash then, and the service cannot repeat its block, that block has no results.
The applier cannot wait only for such services, because a new Python service states 0 repeatable blocks too. No other snapshot is taken during the write.

**Test.** `keeps_an_initial_state_whose_first_chunk_is_late` and `missed_result_is_recomputed_from_an_initial_state_that_was_still_being_written`.
