# The scrub skipped damage beyond 1,024 heights

A lead of a model tester of storage: `damaged_block_count` could be 0 for ten minutes while blocks were still damaged.

**Cause.** The scrub went on while the list of damaged heights was full, and what it found was dropped until its next pass.

**Fix.** It waits while the list is full.

**Test.** `scrub_lists_the_damage_beyond_a_full_list_once_that_is_repaired`.
