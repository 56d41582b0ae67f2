# A client that polls an idle log makes it grow

A lead of a model tester of the clients. On four real replicas, one client that repeats an empty `Read` raises the rate from 1 to 24.8 blocks/s. That is about 3.3 GB a day on an archive.

**Cause.** Each negative answer waits for a read barrier, which needs a block.

**Open.** A prototype limited barriers to one a second, as on a full disk, while the replica has no unordered message. It passes the test. It was not kept, because it
delays every query and negative answer at such a replica by up to 1 s. A barrier without a block needs a new exchange with a quorum, which was not built.

**Test.** `read_barriers_cause_few_blocks_in_an_idle_log`, an expected failure.
