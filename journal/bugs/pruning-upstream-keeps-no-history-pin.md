# A pruning upstream kept no blocks for its archive follower

Found by a model tester, before a release. An archive follower on a link of about 1.5 times the log lost 515 and 508 of about 800 messages that only its upstream follower held.

**Cause.** A follower's head no longer pauses for its gap, since the sources pin that. But only members did: a follower ignored its callers' statements.

**Fix.** A follower runs the members' `HistoryPin`, which bounds its pruning.

**Cost.** As at a member, any reader can make a follower keep up to twice `retention_s` while it has spare space.

**Test.** `pins_the_expired_blocks_that_a_caller_needs`, which fails with `follower_ignores_stated_heights` planted. No test of the project covers the event loop's use of the pin.
