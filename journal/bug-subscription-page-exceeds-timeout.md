# A subscription with a backlog is slow, or delivers nothing, on a very slow link

Found by a model tester of services. At 60 to 130 kB/s Python got a third of the link. At 40 kB/s neither client delivered a message of 1,000 bytes.

**Cause.** A page has up to 1 MiB, and a replica gets at most 24 s. Python also adds up the time of pages with old blocks, so it cancels a stream's second page.

**Open.** No fix was built. The sum is what bounds the delay by a hostile replica that sends old pages slowly. The clients could lower the `limit` of `Subscribe` after timeouts.
An outage causes the same timeouts, though, and the stream would keep its small pages afterwards, so that also needs a rule to raise it again.

**Test.** `test_subscription_delivers_small_messages_if_a_full_page_exceeds_the_longest_timeout` is expected to fail.
