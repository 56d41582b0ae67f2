# Python uploaded an invalid message of 1 MB hundreds of times

Found by a model tester of the connectors, beside a paused entry replica.

**Cause.** The paused member may have admitted the message, so `invalid` is not final. The others got it again every 0.2 s until it expired.

**Fix.** After a refusal that is about the message, that member's next attempt waits as long as an upload at 250 kB/s, up to 2 s. Rust already waits 1 s.

**Cost.** `expired` for a large message can come 2 s later. Retries after `unavailable` are unchanged.

**Test.** `test_refused_large_message_is_uploaded_again_only_after_a_pause`.
