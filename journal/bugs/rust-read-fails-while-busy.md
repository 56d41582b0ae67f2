# A Rust read failed at once if every member was busy

Found by a model tester of the clients: with 64 concurrent reads of a 2 MiB message, 17 and 26 of 256 were `unavailable` before `request_timeout`.

**Cause.** `busy` did not justify another round of a read.

**Fix.** It does, as in Python.

**Cost.** While one member is busy and no other answers, a read fails after `request_timeout` instead of at once.

**Test.** `read_retries_while_every_member_is_busy`. In the tester's case with an unoptimized client on a loaded machine, the run took 10.6 s and 4 of 256 reads still failed, probably at that timeout.
