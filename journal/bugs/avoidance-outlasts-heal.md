# Clients avoided a member long after it had recovered

Found by a model tester. After two of seven members were paused for 70 s, the clients at those members paid a round trip, 1.36 times the p99, for over 60 s. One reply with `is_late` did the same for 30 s.

**Cause.** Only a timer ended the avoidance, and each unanswered probe doubled the stall backoff, up to 128 s.

**Fix.** An avoided `entry` gets [copies](../client-copies.md) as soon as it answers at its normal latency, in both libraries. In Rust, probes are copies and do not raise the backoff.

**Cost.** The entry's small messages are ordered twice until the avoidance ends. Full hosts get no copies, so a late member there is still avoided for 30 s.

**Tests.** `member_that_was_late_once_is_used_again_within_10_seconds`, `member_that_was_stalled_for_70_seconds_gets_its_messages_alone_within_3_seconds`, `test_copies.py`, and the scenario `long_pause`.
