# A repair discarded a response that took more than 5 s, and accused its holder

A model tester of the fixes damaged a block of 2 MB on real processes, with `transport.sync_bytes_per_s` = 300000. Two holders did not repair it in 90 s. In one run the replica accused an honest holder.

**Cause.** A lane's batches are one response, which takes 6.7 s at that rate. `BlockRepair` dropped the job and its agreed record after `JOB_TIMEOUT`, 5 s, so the response belonged to no job.
Each timed-out request counted toward a complaint of withholding.

**Fix.** A job that lacks batches ends only if another damaged block waits for its slot or memory, and then gets 5 s more per missing 512 KiB. A holder paces every response from its disk,
so a late one lowers its rank but counts toward no complaint.

**Cost.** A member that withholds only stored blocks and snapshots is not reported. An unrepairable block of 8 MiB delays other repairs by 85 s instead of 5 s.

**Tests.** `repairs_a_block_whose_batches_take_more_than_5_seconds_to_transfer`, `job_that_lacks_batches_times_out_only_if_another_block_waits`, `late_or_missing_response_to_a_paced_request_is_no_sign_of_withholding`.
On real processes, two holders now repair the block in 7 s, and in 20 s at 100000. A single holder needs 16 s at 300000.

**Open.** At 100000, a single holder did not repair it in 90 s. `SingleHolderRepair` gives each attempt 10 s for its first response of up to 1 MiB. Lengthening that with each round was not attempted,
since an unrepairable block would then delay every other repair. Expected failure: `repairs_from_a_single_holder_whose_first_response_takes_11_seconds`.

**Later.** The fetchers named here were replaced, which closed the open points about fetching. See `../one-reconciler.md`.
