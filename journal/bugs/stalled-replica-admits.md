# A stalled group admitted messages that it could not save

Two runs on one-core hosts left 124,660 and 15,259 messages refused or timed out while `f` members did not vote. A model developer tried to repeat that with
the same phases and 22 or 27 members, whose honest replicas were pinned to three or four cores. In three runs no message was unanswered, and 77 were refused.
So the cause below fits those runs, but was shown only in the simulator.

**Cause.** A member that is far behind still answers statuses, so the others have a responsive quorum that cannot vote. They reported `no_progress`, and kept
admitting until their lanes were full. An admitted message waited 25 s for that member.

**Fix.** After 5 s without a block, a replica answers `unavailable`. This reverses a decision of [health.md](../health.md). Records and the batches of barriers
are not refused, and an idle leader proposes every second, so the end of a stall needs no message.

**Cost.** A message that arrives more than 5 s into a view change is retried by its client instead of queued.

**Open.** A message that is admitted in the first 5 s waits for the end of the stall, or gets `outcome_unknown`. It cannot be refused afterward, since its batch is signed and sent.
Refusing by the heights that members state was not built.

**Tests.** `refuses_messages_after_5_seconds_without_a_block_until_the_stall_ends`. `saves_or_refuses_a_message_within_5_seconds_while_the_quorum_needs_a_slow_member` is expected to fail.

On real processes, during a [collapse on slow links](collapse-on-slow-links.md), 14 of 22 submissions to a replica that reported `no_progress` had no answer within 1 s. With the fix, all 19 were refused.

**Later.** `saves_or_refuses_a_message_within_5_seconds_while_the_quorum_needs_a_slow_member` is now an ordinary test, and passes.
