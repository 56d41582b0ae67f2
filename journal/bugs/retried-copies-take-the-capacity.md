# Each retry of a large message was ordered

Found by the simulator's seed 4903, whose recovery exceeded 30 s.

**Cause.** A replica learned of another copy only once that was saved. Until then, every replica that got a retry sealed it. So did the entry replica itself, for each retry.

**Fix.** A lane holds one copy of a large message. Members [claim the ones that wait](../deferred-sealing.md#copies-of-a-large-message), and the others hold their copies for up to 3 s.

**Cost.** A new control frame. A false claim beside other large messages delays one message by 3 s.

**Tests.** `saves_large_messages_at_half_the_capacity_although_their_clients_retry_at_each_replica`, `retries_of_a_large_message_at_its_entry_add_no_copy`, and the tests of false claims in `deferral.rs`.
