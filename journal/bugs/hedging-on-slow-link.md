# Hedging failed calls on a slow link, and a slow upload was `invalid`

Found by a model tester of the clients and the API. At 4 Mbit/s, Python uploaded 19 MiB for a message of 2 MiB without saving it,
and neither client could read a page.

**Cause.** The copies shared the link, so each one timed out. The replica called an incomplete upload `invalid`, and Python took
that status of the stream as a claim about each message.

**Fix.** Both clients allow four microseconds per byte before the first hedge, so a silent member delays a message of 2 MiB by 9 s. A read has at most `f + 1` unanswered calls, and is
repeated without early hedges if they all time out. An upload beyond `request_timeout_ms` gets `busy`. Python's
`submit_messages` shrinks its window while chunks are slow.

**Test.** `page_that_hedged_calls_delay_beyond_the_timeout_is_read_alone`, `incomplete_headers_and_bodies_time_out`, and four
tests in `test_failover.py`.
