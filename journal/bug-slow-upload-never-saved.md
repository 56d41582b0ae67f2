# A large message on a slow uplink was never saved

Found by a model tester of the clients and the API. At 150 kB/s, every attempt to submit 2 MiB failed.

**Cause.** `request_timeout_ms` limited the whole upload, whatever its size and progress. Python also ended each attempt after 15 s,
and Rust closed a connection whose ping waited 5 s behind the upload.

**Fix.** Each 100 kB that arrives extends the replica's timeout by 1 s, and Python's timeout grows with the size at that rate. A stalled
upload still ends. Rust waits 20 s for a ping. Both clients now save that message in 19 to 23 s.

**Cost.** A client that sends 2 MiB slowly holds its reservation for up to 31 s instead of 10 s. It could already renew it without sending a byte.
The Rust client replaces a connection whose packets are dropped after 25 s instead of 10 s, and hedges at other members meanwhile.

**Test.** `upload_that_makes_progress_may_exceed_the_request_timeout` and `connection_survives_a_ping_that_waits_behind_an_upload`.
