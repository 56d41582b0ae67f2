# Results and artifacts exceeded the declared memory cap

Found by a model tester of services. One block of 64 KiB results raised the RSS to 1,023 MiB against 559. Artifacts had no term at all.

**Fix.** The replica reads no response above 16 MiB. It confirms by the service's height that the block was applied, and its results
count as dropped. Registering artifact kinds fails unless `max_memory_bytes` has room for them. Counting the largest possible kinds
instead would have added 1.9 GiB for 40 members, whatever the service registers.

**Cost.** The declared memory of a replica with a service is 24 MiB higher. Such a block gives no digest sample and no reports.

**Test.** `keeps_no_result_of_a_block_beyond_the_memory_limit`, `test_oversized_response_drops_only_its_results` and
`kinds_beyond_the_memory_limit_are_refused`.
Keeping a part of such a response needs a streaming decoder; the expected failure is
`keeps_the_newest_results_of_a_block_beyond_the_memory_limit`.
