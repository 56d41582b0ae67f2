# One rejection, query or snapshot stopped every `stockade-service`

Found by model testers of services and of publicly known failures. A rejection that quoted half a surrogate pair made the replicas
refuse 95% of other messages. A query of 15 s, or a snapshot of 3,000,000 rows, stopped all submissions for 8 to 13 s.

**Cause.** A protobuf string refuses surrogates, which failed the admission call of all clients. Queries and snapshots held the
lock that blocks need.

**Fix.** Rejections are sanitized and bounded, and any exception of `admit_payload` refuses only its message. Queries and snapshots
read through their own connections, and a cancelled query's statements are interrupted.

**Cost.** The write-ahead log grows while a snapshot is read.

**Test.** `test_one_payload_does_not_fail_the_call`, `test_query_delays_no_block_and_ends_when_it_is_cancelled` and
`test_blocks_are_applied_while_a_snapshot_is_read`.
