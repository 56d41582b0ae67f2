# Concurrent slow queries of a changing value time out

Found by a model tester of the clients, on real processes with one of four members down. Of 200 queries of 20 ms from 100 callers, 14 to 22% were `unavailable` after 40 s, in both clients. Queries of a constant took 9 s in all.

**Cause.** Read from the code, not traced. The other callers' queries use up a replica's query time, so it refuses a query for an exact height as `busy`. The client then repeats the round at any height, which uses more query time and rarely agrees.

**Open.** A Python client that kept asking for exact heights, with a doubling random margin, was worse: 86 of 200 failed, since the heights moved too far ahead of the log.

**Test.** `test_busy_exact_round_is_not_followed_by_a_round_at_any_height` is expected to fail. It shows the repeated round, not the timeouts.
