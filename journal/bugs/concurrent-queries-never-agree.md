# Concurrent slow queries of a changing value time out

Found by a model tester of the clients, on real processes with one of four members down. Of 200 queries of 20 ms from 100 callers, 14 to 22% were `unavailable` after 40 s, in both clients. Queries of a constant took 9 s in all.

**Cause.** Read from the code, not traced. The other callers' queries use up a replica's query time, so it refuses a query for an exact height as `busy`. The client then repeats the round at any height, which uses more query time and rarely agrees.

**Fix.** A service can answer about 20 such queries at one height, so the cure is fewer of them at once. Each client lets eight queries ask for an exact height at a time; the first round of a query is not limited.
After `busy` at an exact height, a query asks for one that is 25 to 75 blocks later, instead of starting again.

| Python, 200 queries from 100 callers, one run each | Failed | Time |
|---|---|---|
| Before | 32 | 48 s |
| Exact heights with a doubling random margin | 86 | |
| Exact heights, one or two margins later | 45 | 52 s |
| Exact heights, 25 to 75 blocks later | 15 | 56 s |
| Eight whole queries at a time, which would also slow cheap ones | 0 | 10 s |
| The fix | 0 | 14 s |

Callers in separate processes share no limit, and get only the fourth row.

**Test.** `test_busy_exact_round_is_not_followed_by_a_round_at_any_height` and `test_at_most_eight_queries_ask_for_an_exact_height_at_a_time`.
