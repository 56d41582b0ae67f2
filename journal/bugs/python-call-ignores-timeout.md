# A Python submission blocked forever during an outage

Found by a model tester of the clients. On a host that was short of CPU, `submit_message` outlasted `timeout_s` and the outage.

**Cause.** `queue.SimpleQueue.get` of CPython 3.11 can block forever if its timeout expires before the wait begins. Without an open attempt, no event woke it.

**Fix.** Submissions, subscriptions, queries and the worker threads use `queue.Queue`.

**Cost.** Its lock is managed in Python, once per event; not measured.

**Test.** `test_timeout_that_expires_before_the_wait_begins_does_not_block`, which failed in 3 of 3 runs without the fix.
