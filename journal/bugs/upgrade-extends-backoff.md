# An upgrade extended a member's rejoin backoff to 23 hours

A model tester of epochs and leaders found it by reading, and a test of the governance state confirmed it. A member with 15 rejoins before the upgrade had to wait
23 hours instead of 640 s for its next one.

**Cause.** Rules version 1 capped the backoff but not the stored count, and kept a count that it no longer used. Version 2 has a higher cap and a longer memory.

**Fix.** The block that activates version 2 lowers each count to the earlier cap, and erases those that are more than an hour old.

**Test.** `activation_of_the_current_rules_does_not_extend_a_backoff`.
