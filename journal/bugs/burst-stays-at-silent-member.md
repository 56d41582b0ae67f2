# The end of a burst stayed at a silent member until it expired

Found by a model tester of the connectors. After a burst of 3,000 messages, the Rust client left hundreds at a paused member for 25 s, and at a hostile one until their expiry. Python has no budget, and was not affected.

**Cause.** No later message overtakes the end of a burst, so its hedges count as blind. The budget covers about 120 of those, and then 1.25 per second.

**Fix.** An attempt that is 6 s old is hedged beyond that number, if any receipt has arrived since it was sent. The byte budget of large messages still applies, and so does the whole budget while the group saves nothing.

**Cost.** A group that needs over 6 s per message gets one more copy of it every 6 s.

**Test.** `burst_at_a_silent_replica_is_saved_through_the_others`.
In 15 runs on real processes, beside a paused or a hostile member, every message is saved within 6.5 s.
