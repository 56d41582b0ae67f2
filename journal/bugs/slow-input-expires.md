# Python's `submit_messages` let slow input expire

Found by a model tester of the clients.

**Cause.** A chunk got its expiry with its first message, and was sent only when it was full.

**Fix.** A worker thread closes and sends the chunk after 0.1 s.

**Test.** `test_slow_input_is_sent_before_it_expires`.
