# Honest leaders were replaced at a round trip of 4.4 s

Found by a model tester of links: three view changes in 80 s, and 5 of 12 submissions got 503. The simulator shows the same at 4.4 s, and none at 3.7 s.

**Cause.** Each link's round trip counted up to 2 s, so that a peer cannot inflate timeouts. [Readiness](long-round-trip-unready.md) already used the longer value, but the leader's allowance did not.

**Fix.** The limit is the larger of 2 s and the `f + 1`-th largest base round trip of the linked members, which a correct link has. Nothing changes unless `f + 1` links exceed 2 s.

**Cost.** If a correct link exceeds 2 s, `f` members can claim that round trip for theirs. The base rises by 2 ms per second, so the limit follows a route that becomes longer only slowly, or at a restart.

**Tests.** `keeps_an_honest_leader_at_round_trips_up_to_the_longest_of_a_link` and `round_trip_exceeds_the_limit_only_as_far_as_a_correct_link_does`.
