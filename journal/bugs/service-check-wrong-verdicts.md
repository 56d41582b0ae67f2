# `stockade-service-check` passed a faulty service and failed a correct one

A model tester found both on real processes. A service that repeats only 32 blocks and never goes back passed `missed_results`. One that refuses a query of an unsupported version failed `query`.

**Cause.** The check applied fewer than 32 blocks, and asked only that all of those be repeatable. Its queries and admissions had `service_version` 0, which no replica sends.

**Fix.** `repeated_block` first extends the history to 65 blocks. Queries and admissions have the version of the blocks.

**Sibling.** A service that states 64 repeatable blocks and keeps fewer passed too, since only three were repeated.

**Cost.** About 60 more blocks and snapshots per check.

**Tests.** `test_service_that_never_goes_back_must_repeat_64_blocks` and `test_admissions_and_queries_have_a_supported_version`.
