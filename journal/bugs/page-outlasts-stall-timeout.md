# A subscription never receives a message whose transfer takes over 24 s

Found by a model tester of the API, on real processes. 24 Rust subscribers shared a downlink of 1 MB/s and replayed messages of 2 MB. In 200 s they received 6 MB, and 22 received nothing.
Without page eviction they received 42 MB; at 1.15 MB/s the figures were 146 MB with eviction and 56 MB without.

**Cause.** The client sees only whole pages, and discards a stream after `MAX_STALL_TIMEOUT`. A page of one message cannot be shortened.

**Fix.** Each time that `f + 1` members have opened the stream and timed out without a page, both clients double the timeout once more, up to 192 s. An outage does not cause that, since a correct replica then ends the stream or is unreachable.
Rust limits HTTP/2 frames to 64 KiB, because a ping that was sent during a longer frame timed out behind the page.

| Real processes, 200 s, one run each | Before | After |
|---|---|---|
| 24 Rust subscribers, 1 MB/s, messages of 2 MB | 38 MB | 100 MB |
| 24 Python subscribers, 0.8 MB/s, messages of 2 MB | 0 MB | 76 MB |

That alone delayed the first small message at 15 kB/s from 114 s to 149 s, so a timeout above 24 s also limits a page to 256 messages. It now arrives after 51 s.

**Cost.** On such a link a hostile replica can use the longer timeout too, until the subscription has caught up.

**Test.** `subscription_receives_a_message_whose_transfer_takes_30_seconds` and `test_subscription_receives_a_message_whose_transfer_takes_ten_stall_timeouts`.

**The only archive** of pruned history still got 24 s per message. Rust now waits, up to 192 s, while the connection receives 11 kB/s. Python cannot see bytes, so it doubles the timeout of an archive that
has opened the stream. A hostile member can therefore hold a Python subscriber of pruned history for 6 minutes instead of 72 s.
Tests: `subscription_receives_a_message_whose_transfer_from_the_only_archive_takes_30_seconds` and `test_subscription_receives_a_slow_message_of_the_only_archive`.
