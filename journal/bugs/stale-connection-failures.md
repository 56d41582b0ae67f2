# The Rust client reported an outage that had ended

Found by a model tester of the clients and the API. Of 80 clients that had started during an outage, 24 later said that all
members refuse connections.

**Cause.** Old failures were never cleared, so one new failure completed the set.

**Fix.** Only failures after the submission count.

**Test.** `failures_of_an_earlier_outage_do_not_end_a_submission`.
