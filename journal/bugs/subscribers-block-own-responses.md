# Subscribers with a backlog blocked the responses that they waited for

Found by a model tester of the clients and services. Sixteen workers of one address each called `wait_for_result` for every message of a subscription. Half of them failed after 40 s, also under 66b9789.

**Cause.** The unread pages used all of `client_max_unsent_bytes`, so each result was `busy`, and no worker took its next page.

**Fix.** A subscription sends a page only if all of the client's subscription pages then fit 7/8 of that limit. The page holds that charge until it is sent.

**Cost.** Stalled subscriptions delay the client's other subscriptions at that replica sooner: with the default, after 6 full pages instead of 8.

**Test.** `stalled_subscribers_block_no_read_and_stalled_reads_only_those_of_their_client`. It replaces a test that expected the refusal, and now reaches the limit with unread `Read` responses.
The tester's case passes on real processes with 16 and 24 workers.

**Second find.** A model tester of the fixes measured that cost in a group of four. Beside 12 stalled subscribers of one address, or 8 with messages of 2 MB, another one needed 57 s for a backlog of 40 MB instead of 1 s.
The HTTP library held each unread page whole. It now gets chunks of 16 KiB. While a limit is over half used, the rest of a page that was not read for 200 ms is evicted, and is read again when its subscriber continues.
A stream ends as `unavailable` if that page then differs. A `Read` whose room another client takes meanwhile is repeated with a smaller page.
The cost is one more copy of each page, and one more read per eviction.
Tests: `subscriber_receives_pages_beside_stalled_ones_of_its_address` and `stalled_subscribers_receive_every_message_after_their_pages_were_evicted`.

**Third find.** The same tester shared a downlink of 1 to 2 MB/s among subscriptions with large messages. They counted as stalled, and each eviction admitted another page, until none arrived within its timeout.
A page is now evicted once its client has taken no chunk of any page for 1 s, or none of that page for 10 s. That alone left the last case below at 0 MB, because the kernel accepted data in large bursts. API sockets now have a `TCP_NOTSENT_LOWAT` of 32 KiB.

| Delivered MB, one run each | Without eviction | After 200 ms | Now |
|---|---|---|---|
| 16 Python subscriptions, 2 MB messages | 126 | 12 | 118 |
| 32 Python subscriptions, 1.1 MB messages | 116 | 8 | 104 |
| 48 Rust subscribers, 2 MB messages | 98 | 0 | 96 |

The cost is that stalled pages hold their room for 1 to 10 s, and that a response to a slow reader stays charged for longer.
Pages within a client's share of the reserve were never evicted, so 100 stalled addresses blocked all reads. The eviction now tests the replica's use itself.
Tests: `pages_that_share_a_slow_link_are_kept_unless_they_are_not_read` and `stalled_pages_within_the_basic_share_are_evicted`. Only the tester's script covers the socket option.

**Fourth find.** `subscriber_receives_pages_beside_stalled_ones_of_its_address` then failed in 4 of 24 runs. The first eviction admitted a page whose first chunks counted as reading, which postponed the other evictions by 1 s each time.
A page that was unread throughout an idle period now stays evictable until it is read. The test passed 40 of 40 runs, and the first and last cases of the table deliver 112 and 100 MB.
Test: `page_that_an_eviction_admits_does_not_postpone_the_next_eviction`.

**Fifth find.** A model tester of the API added one live subscription. Its small pages counted as a busy link, so pages that paused for under 10 s were never evicted, and a replay took over 60 s.
Pages of one chunk no longer count, and the replay takes 0.3 s. Test: `paused_page_is_evicted_beside_small_live_pages`.
Larger live pages had the same effect. A chunk now counts only if its page was loaded at least 500 ms earlier. That one rule replaces those of the fourth and fifth finds.
Beside live messages of 100 kB, the replay takes 0.4 s instead of over 60 s. In six cases with 16 to 48 subscribers on a shared link of 0.15 to 2 MB/s, one run each, none delivered less than before.
Test: `paused_page_is_evicted_beside_large_live_pages`.
