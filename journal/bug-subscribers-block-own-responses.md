# Subscribers with a backlog blocked the responses that they waited for

Found by a model tester of the clients and services. Sixteen workers of one address each called `wait_for_result` for every message of a subscription. Half of them failed after 40 s, also under 66b9789.

**Cause.** The unread pages used all of `client_max_unsent_bytes`, so each result was `busy`, and no worker took its next page.

**Fix.** A subscription sends a page only if all of the client's subscription pages then fit 7/8 of that limit. The page holds that charge until it is sent.

**Cost.** Stalled subscriptions delay the client's other subscriptions at that replica sooner: with the default, after 6 full pages instead of 8.

**Test.** `stalled_subscribers_block_no_read_and_stalled_reads_only_those_of_their_client`. It replaces a test that expected the refusal, and now reaches the limit with unread `Read` responses.
The tester's case passes on real processes with 16 and 24 workers.

**Open.** A model tester of the fixes measured that cost in a group of four. Beside 12 stalled subscribers of one address, or 8 with messages of 2 MB, another one needs 57 s for a backlog of 40 MB instead of 1 s.
Before the fix that took 16 and 12. The fix stays, because its deadlock needed no stalled subscriber. Shortening a page to the remaining room was not built: it cannot shorten one large message, and stalled subscribers could take that room too.
Expected failure: `subscriber_receives_pages_beside_stalled_ones_of_its_address`.
