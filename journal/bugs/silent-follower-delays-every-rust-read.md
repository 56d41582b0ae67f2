# A silent follower delayed every read of the Rust client

Found by a model tester, by reading. Each read that asked such a follower first waited 400 ms, or 5 s for history that only another follower had.

**Cause.** Only the Python client remembered a failed follower.

**Fix.** A follower with a call that has been unanswered for 400 ms is asked last for 30 s, or until it answers. If all are silent, the members are asked at once too.

**Test.** `silent_follower_delays_only_the_first_read`.

**Cost.** After one slow answer, the members can serve that follower's reads for up to 30 s.
