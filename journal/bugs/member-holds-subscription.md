# One member could hold subscriptions and submissions

Found by a model tester of the clients and the API. Pages of one message left a subscriber 40 s behind after 45 s. A known
certificate with a higher epoch number cost the Python client 2.5 s per message.

**Cause.** Only time spent waiting for a page counted against a replica. The cache of certificates accepted one whose epoch the
replica had just failed to prove.

**Fix.** A subscription that has seen no recent block for the stall timeout moves to the next member, whoever was slow; a slow
consumer thus reopens its stream every 3 s. A certificate of an unproven epoch ends the stream.

**Test.** `short_pages_do_not_hold_a_subscriber_that_never_waits`, its Python counterpart, and
`test_rejects_known_certificate_with_unproven_epoch`.
