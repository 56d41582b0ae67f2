# Nothing was saved above a round trip of 2 s

Found by a model tester of the core. Connected replicas reported `no_quorum`.

**Cause.** An echo counted for 2 s from the stamp that it answers, so every echo had expired when it arrived.

**Fix.** It counts for 2 s and the group's round trip. Measured round trips are capped at 2 s, so the limit is now just under 4 s.

**Cost.** A cut-off replica reports ready for one round trip longer.

**Test.** `saves_messages_at_a_round_trip_above_two_seconds`.
