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

**A query that runs Python code.** A model tester of the connectors made every service `lagging` with one query of 15 s of CPU time. It cannot be interrupted, and each SQLite call of a block waited 5 ms for the GIL.
`run_service` now sets the switch interval to 0.1 ms. In the tester's case, 0 instead of 57 of 300 samples are `lagging`. The cost is more thread switches while two threads run Python code.
Test: `test_block_regains_the_gil_from_a_cpu_bound_query`.
