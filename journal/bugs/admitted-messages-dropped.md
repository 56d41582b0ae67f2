# Delivery skipped admitted messages, and nobody told their callers

Found by model testers of the core and of stress. In a burst at a small table, 11,763 of 21,000 messages got no answer for 10 s.
Lowering `max_live_messages` or `max_lifetime_ms` did the same to the messages in flight.

**Cause.** Each replica admitted against the free entries as if it were alone, and only against the current epoch.

**Fix.** A replica's unordered messages may take its free reserve and `1 / 4n` of its room in the pool, and delivery allows twice
what admission does. Admission also checks a pending epoch, and the leader delays a stricter epoch by 250 ms, two round trips and two
blocks. A message that is still skipped, or whose replica stops voting, gets `outcome_unknown` with the cause at once. It is not
`busy`, because other members hold the message and can save it later.

A full share is reported for 5 s. It releases a few entries each second, so the status had flapped, and a test failed on a loaded machine.

**Remaining.** Hostile lanes can fill the pool while an admitted message waits. A rule that reads only counts cannot prevent that,
unless every share is fixed: what one member may add alone, all may add concurrently.

A second model tried to refute this, and could not for such rules. Reservations that the log orders before admission would be another kind of rule, and would
add a commit to a burst.

A replica now [leaves its deferred messages unsealed](../deferred-sealing.md) while delivery would skip them, and refuses them after 4 s. That spares the messages that a replica admits after the first 1.6 s of a cut.
It cannot spare those that are already signed.

One further count per member would close the gap, by reasoning: delivery takes an entry from the pool while it can, and from the owner's reserve only otherwise. An owner that admits no more than its free reserve then loses nothing.
It was not built, because each entry must record its origin, which changes the delivery rules, the snapshots and the replay of older logs.

**Tests.** `deduplication_table.rs` in the simulator, and `dropped_message_is_answered_before_the_timeout_with_its_cause`.
