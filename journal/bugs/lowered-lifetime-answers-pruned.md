# After `max_lifetime_ms` was lowered, expired messages were `pruned` for good

Found by a model tester of the core, with a `retention_s` between the old and the new lifetime.

**Cause.** A lookup assumed that the newest pruned block could have delivered a message with the longest lifetime of any epoch.

**Fix.** A closed epoch's lifetime counts from its closing block, if that is earlier than the first stored block. It has no cost.

**Test.** `calls_a_message_expired_after_the_blocks_of_a_longer_lifetime_are_pruned` checks both sides of the boundary on real processes.
