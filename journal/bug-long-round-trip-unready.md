# Nothing was saved above a round trip of 2 s

Found by a model tester of the core. Connected replicas reported `no_quorum`.

**Cause.** An echo counted for 2 s from the stamp that it answers, so every echo had expired when it arrived.

**Fix.** It counts for 2 s and the group's round trip. Measured round trips are capped at 2 s, so the limit is now just under 4 s.

**Cost.** A cut-off replica reports ready for one round trip longer.

**Test.** `saves_messages_at_a_round_trip_above_two_seconds`.

## Above 4 s

The estimate stays capped, since timeouts follow it and a peer can inflate its own link's. Readiness now also takes the `f + 1`-th largest of the
uncapped base round trips, which a correct link has. Real processes behind a delaying proxy saved their first message 37 s after the start at 4.1 s,
and 40 s after it at 4.5 s; before, they saved none in 150 s. The test is `saves_messages_at_a_round_trip_above_four_seconds`.

**Cost.** Beside `f` members that inflate theirs, a cut-off replica reports ready for the longest correct round trip, instead of the quorum's.

**Open.** Above 4.8 s no dial completes, and above `idle_timeout` no link would last: `link_starts_at_a_round_trip_of_five_seconds`.

That test passes if the dial timeouts grow eightfold, and the first `idle_timeout` starts a round trip later. In four runs each, links returned no later after heavy loss.
The change was not kept. It only moves the limit to 9.6 s, and doubles the longest stalled handshake to 24 s of the 30 s that a heal may take. Within the added range, a
simulated message takes 10 to 19 s, which exceeds the API's default timeout.
