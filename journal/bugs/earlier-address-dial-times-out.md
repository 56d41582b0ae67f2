# Dials to an earlier address timed out at round trips above 1.2 s

Found by a model tester of links. Members that had advertised wrong addresses did not link after a restart at a round trip of 2 s, so the group could not correct them.

**Cause.** All addresses shared one timeout factor. The late reply doubled it for the next dial, which went to the silent advertised address and reset it.

**Fix.** A dial to an earlier address gets the longest timeout if a packet of the member has arrived since that address was last dialed. A partition keeps the short timeouts, and a link clears the record.

**Cost.** While a member is heard but no link starts, one dial in four can take 4.8 s instead of 1.2 s.

**Test.** `link_starts_at_an_earlier_address_at_a_round_trip_of_two_seconds`.
