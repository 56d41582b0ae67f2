# A few addresses blocked a replica's API

Found by a model tester of the clients and the API. Two to four addresses with stalled subscribers blocked all reads and the
status. Eighteen addresses without a certificate took every connection.

**Cause.** A read checked room for 0 bytes, and its page was then charged to the reserve. A connection counted before its
handshake, and could not be displaced.

**Fix.** A page is shortened to the room that is open to its client, and refused if it still does not fit. A new address replaces
the oldest incomplete handshake. A message above 1/64 of `max_unsent_bytes` still waits for unreserved room.

**Test.** `stalled_subscribers_of_several_addresses_leave_the_reserve` and
`connections_without_a_certificate_do_not_exclude_a_client`.
