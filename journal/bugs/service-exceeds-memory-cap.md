# Results and artifacts exceeded the declared memory cap

Found by a model tester of services. One block of 64 KiB results raised the RSS to 1,023 MiB against 559. Artifacts had no term at all.

**Fix.** The replica decodes the response of `ApplyBlock` as it arrives, and keeps the newest 16 MiB of results. It stores them in chunks of 256 KiB, so that the next block
does not evict all of them. A first fix read no larger response, which lost all its results, its digest and its reports. Registering artifact kinds fails unless `max_memory_bytes` has room for them. Counting the largest possible kinds
instead would have added 1.9 GiB for 40 members, whatever the service registers.

**Cost.** The declared memory of a replica with a service is 24 MiB higher.

**Test.** `keeps_the_newest_results_of_a_block_beyond_the_memory_limit`, `drops_the_oldest_results_of_a_block_beyond_the_memory_limit`, the tests in `block_call.rs`,
`test_block_with_over_16_mib_of_results_keeps_the_newest`, `test_oversized_response_drops_only_its_results` and `kinds_beyond_the_memory_limit_are_refused`.
