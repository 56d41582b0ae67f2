# A client that polls an idle log makes it grow

A lead of a model tester of the clients. On four real replicas, one client that repeats an empty `Read` raises the rate from 1 to 24.8 blocks/s. That is about 3.3 GB a day on an archive.

**Cause.** Each negative answer waits for a read barrier, which needs a block.

**Fix.** [A quorum passes the barrier](../read-quorum.md) instead.

**Test.** `read_barriers_cause_few_blocks_in_an_idle_log`.
