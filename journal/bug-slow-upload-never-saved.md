# A large message on a slow uplink was never saved

Found by a model tester of the clients and the API. At 150 kB/s, every attempt to submit 2 MiB failed.

**Cause.** `request_timeout_ms` limited the whole upload, whatever its size and progress. Python also ended each attempt after 15 s.

**Fix.** Each 100 kB that arrives extends the replica's timeout by 1 s, and Python's timeout grows with the size at that rate. A stalled
upload still ends.

**Cost.** A client that sends 2 MiB slowly holds its reservation for up to 31 s instead of 10 s. It could already renew it without sending a byte.

**Test.** `upload_that_makes_progress_may_exceed_the_request_timeout`.
