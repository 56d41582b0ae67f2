# Unread pages block other clients' reads of large messages

Found by a model tester of the API, on real processes. Four clients each requested a message of 2 MB and stopped reading. A fifth got `busy` for that message until `idle_timeout_ms` had closed their connections.

**Cause.** Unary responses are never evicted, and the reserve of `max_unsent_bytes` admits only 256 KiB per client. On loopback the socket accepted whole responses until `TCP_NOTSENT_LOWAT` was set; other links always had the bug.

**Fix.** A connection is closed if `max_unsent_bytes` refuses a request while no 64 KiB of one of its large responses were taken for `request_timeout_ms`. Other streams of that connection do not postpone this.
Evicting the page instead would have needed a repeatable encoding of every unary response.

**Cost.** Such a client has 10 s instead of 60 s to continue reading, and its other calls on that connection end too. Each connection wakes once per second.

**Test.** `client_reads_a_large_message_beside_unread_pages_of_other_clients` and `unread_page_is_kept_while_no_request_is_refused`. On real processes, the fifth client gets its messages after 8.4 s, instead of none in 40 s.

## Slowly read pages

A model tester of the connectors waited 254 s beside four readers at 10 kB/s, where 66b9789 answered at once.

**Cause.** `check_shared_room` admits a page only if it fits outside the reserve, and a page stayed charged whole until its last byte. 66b9789 let a page exceed that room: it served a client beside five such readers,
and none beside eight. Its socket buffers held only 400 kB of each page, so `TCP_NOTSENT_LOWAT` is not the cause. The check stays, since it keeps the reserve for small responses.

**Fix.** Each chunk of 64 KiB has its own allocation and charge, which end when it is written.

**Cost.** One more copy of each response above 64 KiB. Both copies exist only within one poll.

**Test.** `client_reads_a_large_message_beside_slowly_read_pages_of_other_clients`. On real processes the wait is 8 to 9 s after four, five or eight such requests.

## Windows

New slow requests could take the room as it was released, and a replica cannot tell them from correct clients on slow links. A message that does not fit is now sent from a window of half the client's capacity,
which is 128 KiB within the reserve, and is read again for each window. Spilling to a file was rejected, since it needs descriptors and disk space. An unread response is now cancelled alone, without its connection.

**Cost.** Up to about 20 reads of a message of 2 MiB while the limit is contended. The chunks that the HTTP library holds still fill the limit until `send_timeout_ms`. Arithmetic suggested that 40 stalled
clients suffice. Against the test server with the default limit, 40 addresses with up to 24 requests each blocked no other client, and 248 addresses with two each did.

**Test.** `client_reads_a_large_message_while_unsent_pages_of_others_fill_the_limit` and `large_message_is_read_and_subscribed_to_beside_twenty_slow_readers`.
