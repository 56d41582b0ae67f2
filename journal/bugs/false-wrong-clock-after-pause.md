# A paused replica reported a false `wrong_clock`

Found by a model tester of recorded histories, after a pause of 20 s under load. While the group lacked a quorum, it hid `no_quorum`.

**Cause.** A status from the socket buffer counted as sent half a round trip before it was read, so the members' clocks seemed 19 s behind.

**Fix.** The reported offset is the smallest one that the statuses' echoes allow: a status can be as old as its echo. The bounds on block time are unchanged.

**Cost.** A clock that is ahead is underestimated by up to one round trip.

**Test.** `time_of_a_status_in_the_socket_buffer_is_no_clock_offset`. On real processes, two runs of the tester's case report only `no_quorum`.
