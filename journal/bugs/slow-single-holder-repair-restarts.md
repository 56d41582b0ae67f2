# A repair from a single holder restarted forever if it needed more than 5 s

A model tester of the fixes found it on real processes: a damaged block of 2 MB stayed damaged at a round trip of 1.7 s.

**Cause.** Each attempt had a fixed deadline, and the next one discarded the partial block.

**Fix.** An attempt gets 5 s more for the record's digest, and for each 512 KiB that it has received, up to the verified header's `backlog_bytes`. A silent holder still gets 5 s.

**Cost.** A holder that stops within a block delays the next attempt by 5 s, plus 5 s per 512 KiB that it sent. A path below about 100 kB/s can still be too slow for a large block.

**Tests.** `repairs_from_a_single_holder_that_needs_more_than_5_seconds` and `repairs_a_large_block_from_one_slow_holder_after_another_stalls`.

**Related.** slow-repair-response-is-discarded.md is open.

**Later.** The fetchers named here were replaced, which closed the open points about fetching. See `../one-reconciler.md`.
