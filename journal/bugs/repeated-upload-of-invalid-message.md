# Python uploaded an invalid message of 1 MB hundreds of times

Found by a model tester of the connectors, beside a paused entry replica.

**Cause.** The paused member may have admitted the message, so `invalid` is not final. The others got it again every 0.2 s until it expired.

**Fix.** After a refusal that is about the message, that member's next attempt waits as long as an upload at 250 kB/s, up to 2 s. Rust already waits 1 s.

**Cost.** `expired` for a large message can come 2 s later.

**Test.** `test_refused_large_message_is_uploaded_again_only_after_a_pause`.

## During an outage

Without a quorum among seven members, the same tester's valid message of 1 MB caused uploads of 160 MB in Python and 300 MB in Rust.

**Cause.** Each member had its own pause, which ignored the message's size.

**Fix.** Once `f + 1` members were unavailable for a message, each further `unavailable` pauses it for the time of an upload at 250 kB/s, up to 1 s.

**Cost.** After an outage, a large message can be saved 1 s later, and 1 s more for each member that it tries and that still refuses.

**Test.** `large_message_is_uploaded_once_per_second_during_an_outage` in both clients. On real processes, Python uploads 42 MB in 40 s, and Rust 41 MB.
