# A subscription with a backlog is slow, or delivers nothing, on a very slow link

Found by a model tester of services. At 60 to 130 kB/s Python got a third of the link. At 40 kB/s neither client delivered a message of 1,000 bytes.

**Cause.** A page has up to 1 MiB, and a replica gets at most 24 s. Python also adds up the time of pages with old blocks, so it cancels a stream's second page.

**Fix.** When `f + 1` replicas in a row send no page within the longest timeout, both clients lower the `limit` of `Subscribe` to 256 messages, and then by a factor of 4 per round.
An outage causes the same timeouts, so a stream that delivers 16 pages per timeout raises the limit, and a recent block removes it. The stream is then reopened at the same replica, whose timeout continues.
Lowering the limit from the first timeout on was tried, and not kept: at 100 kB/s Python received 3,968 messages in 150 s instead of 6,189.

**Cost.** After a long outage a subscription opens up to five more streams. On real processes behind a proxy of 40 kB/s, Python received 2,816 messages of 1,000 bytes in 200 s and Rust 3,584, instead of none.
The first page takes about two minutes there. At 100 kB/s the limit is not lowered, and both clients use about half of the link in 200 s, since each change of replicas discards a partial page.

**Test.** `test_subscription_delivers_small_messages_if_a_full_page_exceeds_the_longest_timeout`, `test_subscription_returns_to_full_pages_after_an_outage` and `subscription_requests_small_pages_after_timeouts_and_full_ones_on_a_fast_link`.
