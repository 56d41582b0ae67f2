# An overlapping restart made correct services `diverged`

Found by a model tester of publicly known failures, who started the new `stockade-service` 2 s before stopping the old one.

**Cause.** The digest was summed at the start, and missed the blocks that the old process then applied.

**Fix.** A process locks its database and its socket. It also sums the digest again whenever `PRAGMA data_version` shows another
writer, such as a process of 66b9789, which takes no lock.

**Test.** `test_second_process_is_refused` and `test_digest_covers_the_blocks_of_another_process`.
