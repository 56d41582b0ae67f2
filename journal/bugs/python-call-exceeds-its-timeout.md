# Hostile replies held a Python call beyond its timeout

A model tester showed six cases on processes. The common cause was work, or a further call, in the caller's thread and outside its deadline.

| Symptom | Fix |
|---|---|
| 4,000,000 refusals without a tag held a submission for 41 to 60 s | The attempt ends at the first one. Replies are limited to 4 MiB, as in Rust |
| A page that claimed 8,000,000 messages took 28 to 43 s and 3 GiB | Both libraries compare the counts of messages, tags and results with their limits before hashing |
| A follower that sent one message per 2 s held a read for 33 minutes | One deadline covers all pages. The members are asked after 0.4 s, and first once a quarter of the timeout has passed |
| Without a quorum, a lookup took over twice its timeout | Epoch checks, the verification of receipts and a subscription's poll run in a worker, which the caller leaves at its deadline |
| With grpcio 1.60 and 1.76, 2 MB of gzip took up to 4 GiB | Decompression is disabled |
| A message that every member refused late ended as `outcome_unknown` | The first attempt was cancelled at the hedge delay, so its refusal never arrived. It now continues in a worker |

The Rust library also counts a reply's fields before decoding it, since 4 MiB of empty sections would take over 400 MB (calculated). In Python that scan would cost as much as verifying a page, so only the 4 MiB bound its parser.

**Cost.** A read of many pages now fails at `timeout_s`; it had one timeout per page. Each small submission and each poll passes through a reused thread.
In three alternating runs against four local members on four shared cores, `0b23896e`'s library and this one both had a p50 of 40 ms. They took 2.5 to 3.3 and 3.0 to 3.3 ms of CPU per message,
and saved 28,000 to 55,000 and 37,000 to 47,000 messages/s in bulk.

**Tests.** `refuses_too_many_fields_at_each_depth`, the two `mutated_replies_of_one_member_change_no_answer` (`STOCKADE_MUTATION_SEEDS` sets their length), `test_hostile_replies.py`, `test_reports_busy_if_every_member_replies_busy_after_a_deferral`.
