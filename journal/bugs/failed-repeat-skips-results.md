# A failed repeat lost the block's results, and a repeat ignored the service's versions

The first was found by a model's reading of the code, and the second by a model tester of services: after a restart, a service that stated only version 2 got 56 blocks of version 1.

**Cause.** The replica asked for the newest 64 blocks whatever their version, and only logged a failure.

**Fix.** A block of an unsupported version, or one whose repeat fails, counts as not repeatable, so the peers or an earlier state supply its results. Every service now has its initial state stored for that.

**Tests.** `result_that_every_service_fails_to_repeat_is_recomputed_from_an_earlier_state`, `service_repeats_no_block_of_a_version_that_it_lacks`.

**Cost.** A service that repeats blocks gets one more snapshot call, before the log's first message.
