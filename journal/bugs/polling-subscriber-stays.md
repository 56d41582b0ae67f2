# A polling subscriber never left a paused replica

Found by a model tester of the clients. `receive_messages(timeout_s=0)` returned nothing for as long as one replica was paused. The
Rust client did the same for cancelled calls.

**Cause.** Only time inside a call counted as waiting. Each poll also took one page, so queued empty pages delayed the next message.

**Fix.** A wait lasts from the first request for a page to its arrival. A stream without a recent block for the stall timeout is
replaced, whatever its pages hold. `pruned` now needs a round without a message instead of a failure of every member, since a member's
empty pages erased the failure of one that was down; no test has that last case, which needs seven members.

**Test.** `polling_subscriber_leaves_a_silent_replica_and_one_that_sends_empty_pages`, and two tests in `test_failover.py`.
