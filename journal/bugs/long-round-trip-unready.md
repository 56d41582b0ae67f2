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

## Above 4.8 s

No dial completed, and above `idle_timeout` no link would have lasted. An unanswered dial's timeout now grows to 9.6 s, while a stalled handshake still ends after 12 s.
A new link's `idle_timeout` starts a round trip later, as does that for full packets. Four real processes were ready 40, 50 and 65 s after their start at 5, 7 and 9 s.
The tests are `link_starts_at_a_round_trip_of_five_seconds` and `link_lasts_at_a_round_trip_above_the_idle_timeout`.

**Cost.** During a one-way partition, the packets of one side's dials are up to 4.8 s apart instead of 2.4 s. In the added range a message takes longer than the API's default timeout.

**Open.** The limit is now 9.6 s: `link_starts_at_a_round_trip_of_ten_seconds`. A prototype doubled both limits, to 19.2 s for an unanswered dial and 24 s for a handshake. It had no link within the test's 30 s: by calculation, the timeout
takes 28 s to grow that far. It was not kept, because a stalled handshake could then delay a heal by 24 s on any path.
