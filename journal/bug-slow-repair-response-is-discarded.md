# Open: a repair discards a response that takes more than 5 s

A model tester of the fixes damaged a block of 2 MB on real processes, with `transport.sync_bytes_per_s` = 300000. Two holders did not repair it in 90 s. In one run the replica accused an honest holder.

**Cause.** A lane's batches are one response, which takes 6.7 s at that rate. `BlockRepair` drops the job and its agreed record after `JOB_TIMEOUT`, 5 s, so the response belongs to no job. The accusation was not examined.

**No fix was attempted.** The timeout keeps unrepairable heights from occupying every job, and the fetcher's request timeout may have to grow too.

**Test.** `repairs_a_block_whose_batches_take_more_than_5_seconds_to_transfer` is expected to fail; its control at 1 MB/s passes. It does not show the accusation.
