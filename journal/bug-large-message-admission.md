# Replicas admitted large messages that they could not save

Found by model testers of stress and of the core. After a burst of large messages, half of the capacity was never sustained
again. A replica without a link to the leader admitted messages above 32 KiB, and saved none.

**Cause.** Each replica admitted 18 MiB of large messages whatever their delay, sealed them even after their expiry, and did not
check its link to the leader.

**Fix.** The bulk lane has the main lane's delay limit, with 2 s more. Before a delay is measured it holds its share of 5 s of the
capacity. Expired messages are not sealed. A replica that has not heard the leader for 1 s answers large messages with `unavailable`.

**Cost.** A burst of large messages at one replica gets `busy` earlier: from 12 MB with 13 members and 4 MB with 40, by default.

**Open.** A large message that is admitted before the cut is noticed waits for the link or the next leader.

**Tests.** `burst_of_large_messages_leaves_a_queue_of_a_few_seconds` and `refuses_large_messages_without_a_link_to_the_leader`.
