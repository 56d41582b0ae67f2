# Two addresses blocked all uploads above 512 KiB

Found in a review of the threat model. Declared lengths were reserved first come, first served, and two clients' limits cover the shared one.

**Fix.** A request that the shared limit would refuse evicts requests of the clients that hold the most, while they hold more than the requester would. Messages that wait for their blocks are never evicted.
A first version evicted only incomplete uploads. It missed waiting reads, at 8 KiB each, and streams with unread results, whose handlers are not polled and so released nothing. Each request now has a counter of its charges, and an evicted one whose response stays unread for 1 s closes its connection.

Rejected: charging bytes as they arrive, since concurrent uploads then all fail halfway ([measurements](../api-memory.md)) and an attacker sends all but the last byte; and a minimum age for an eviction, since an attacker renews its uploads sooner.

**Cost.** While the limit is exhausted, an honest upload can get `busy` halfway, and so can a waiting read or a subscription. About nine addresses that each hold 2 MiB still exclude a message of that size.

**Tests.** `idle_uploads_of_two_addresses_do_not_exclude_a_large_message`, `nearly_complete_batches_of_four_addresses_do_not_exclude_a_large_message`, `unread_streams_of_two_addresses_do_not_exclude_large_messages`, `waiting_reads_of_two_addresses_do_not_exclude_a_large_message`.
