# Reads queued without a timeout behind a stalled sync

Found by a model tester of recorded histories. With a blocked `fdatasync` and 10 reads per second, replies took 20 s, then 43 s, and then did not come within 60 s.

**Cause.** A read waited for a permit without a timeout, and then held it and a thread for 2 s, waiting for storage. A governance record had no timeout either.

**Fix.** Those 2 s count from the read's arrival. A read that is incomplete after 10 s ends as `unavailable`, and a record without a verdict within `submit_timeout_ms` as `outcome_unknown`.
The read for a repeated submission returns its replies instead of sending them, so one that finishes after its timeout causes no second result.

**Cost.** A read that queues for 10 s fails, although it could have succeeded later.

**Test.** `queued_reads_end_as_unavailable_while_storage_lacks_a_delivered_block`, `read_without_a_permit_ends_after_the_read_timeout` and `record_without_a_verdict_ends_as_outcome_unknown`. No test blocks a read system call.
On real processes, the tester's reads get `unavailable` after 2.0 s.
