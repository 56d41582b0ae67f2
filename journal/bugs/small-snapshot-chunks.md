# Small snapshot chunks failed every snapshot

Found by a model tester of the documented promises. A service that sent one row of 32 bytes per chunk lost its connection at each of 46 snapshots.
Nothing was pruned, and 30% of the load got `busy`.

**Cause.** h2 charges each unread DATA frame below 256 bytes against half of the connection's window, and closes the connection when that is used up.
The replica does not read the stream while it writes its own state. Blocks use the same connection.

**Fix.** Both service sockets have the largest connection window and a stream window of 256 KiB, so 16 streams can be full of one-byte frames. The limits on
cancelled calls are off. In the other direction, the replica pads streamed artifacts to 256 bytes, since a subscriber that uses h2 has the same limit.
A snapshot call that fails no longer detaches the service.

A second connection for snapshots was rejected: it could reach a restarted service, and would hang on a server that accepts one connection at a time.

**Tests.** `blocks_are_applied_beside_an_unread_snapshot_of_small_frames`, `artifact_socket_answers_a_call_of_small_frames_after_cancelled_calls`,
`subscriber_with_default_settings_keeps_its_connection_while_it_does_not_read`, `failed_snapshot_does_not_interrupt_the_blocks`.
