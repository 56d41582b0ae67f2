# A pruning upstream kept no blocks for its archive follower

Found by a model tester, before a release. An archive follower on a link of about 1.5 times the log lost 515 and 508 of about 800 messages that only its upstream follower held.

**Cause.** A follower's head no longer pauses for its gap, since the sources pin that. But only members did: a follower ignored its callers' statements.

**Fix.** A follower runs the members' `HistoryPin`, which bounds its pruning.

**Cost.** As at a member, any reader can make a follower keep up to twice `retention_s` while it has spare space.

**Test.** `pins_the_expired_blocks_that_a_caller_needs`, which fails with `follower_ignores_stated_heights` planted. No test of the project covers the event loop's use of the pin.

**A retracted statement.** In one of two reruns the upstream pruned early. By reading, one failed call drops a source's inventory, and the next statement then omits the blocks that only this source holds.
An archive now states its first missing height to a source whose inventory it lacks (`request_to_a_source_without_an_inventory_states_the_first_missing_height`). The pin then lasted for twice `retention_s` in three runs of three.

**Open.** On that link the head leaves the gap less than half the log's rate, so the pin ends first: an optimized build lost 169 of 864 messages (the build before the regression about 245), and unoptimized ones on a loaded machine 242 to 372 of about 850.
A pause of the head for such a gap was not tried.
