# `first_header_version` stayed 0 after a backfill

A model tester of the fixes queried a pruned replica before it had backfilled block 1. It kept passing 0 to its service afterwards.

**Cause.** The result of the failed read was cached.

**Fix.** Only a successful read is cached. It was not rerun on real processes.

**Cost.** Each admission call and query repeats the failed read: a range check if block 1 is pruned, and a disk read while it is damaged.

**Test.** `reads_the_first_header_version_after_block_1_is_backfilled`, which fails without the fix.
