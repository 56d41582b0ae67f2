# A short pause ended a stream of small batches

Found by a model tester of publicly known failure patterns. After a pause of 150 ms the replica sent GOAWAY, and up to 96 saved
messages had no result.

**Cause.** h2 tolerates about 130 unconsumed small DATA frames, and one poll read 128 KiB before any handler ran. hyper does not
expose that limit.

**Fix.** An HTTP/2 read extends at most 1 KiB beyond the current frame, and the connection yields after 16 small frames. That
costs about one read call per frame.

**Test.** `burst_of_small_batches_does_not_end_the_stream`.
