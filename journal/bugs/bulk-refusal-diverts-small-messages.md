# A refused large message diverted the small ones

Found by a model tester in a simulated burst with some messages of 1 MB. After `busy` for a large message, the entry replica's small messages went to other members, or were limited to a congestion window for 3 s.

**Cause.** Both libraries kept one congestion state per member, although the bulk lane has limits of its own.

**Fix.** They keep [a second state](../client-copies.md#refusals-of-large-messages) for large messages.

**Cost.** If a member is busy for all sizes, a small message must be refused too before the small ones leave.

**Tests.** `refusal_of_a_large_message_diverts_only_large_ones` in both libraries, and `overload_of_large_messages_ends_only_those_as_busy`.
