# A link stayed on the throttled listen socket for good

Found by a model tester of the transport. After a route flap, or while a replica could open no descriptor, a link had a round trip
of 2 s from then on, and one crash in a group of four raised p50 to 21 s.

**Cause.** Only a dial opened a member's socket, and a member with a link never dials.

**Fix.** Each link check, every 250 ms, opens the socket of a link that has none.

**Test.** `link_that_started_without_a_socket_gets_one_later`.
