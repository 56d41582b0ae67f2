# At round trips above 6 s, two members could fail to link without end

Found by CI on a loaded machine: `link_lasts_at_a_round_trip_above_the_idle_timeout` had no link after 60 s. In a stress run, 2 of about 250 pairs did the same.

**Cause.** The member with the lower id adopts a connection first, and the other one only when its credit arrives. A dial of the higher id therefore needs two round trips, but a
handshake ended after 12 s. Usually the lower id's own dial won. Once it had lost, that member adopted the other's dial, closed its own, and reset their timeout. The other's
dial then expired before the credit arrived, and both repeated this every 12 s. Why the first connection was sometimes lost was not found.

**Fix.** A handshake may last three of its own measured round trips, if that exceeds 12 s, and at most 24 s. On an ordinary path a stalled handshake still ends after 12 s.

**Test.** `link_starts_at_a_round_trip_of_seven_seconds_if_only_the_higher_id_dials` had no link after 60 s, and now has one after 28 s. All of 300 pairs linked; one lost its first connection, and linked after 35 s.
