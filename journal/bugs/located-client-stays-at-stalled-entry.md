# A client whose messages all preferred one entry never left it when it stalled

Found by a model, in a test with a client at one location. Every message waited for its hedge, as long as the entry sent heartbeats.

**Cause.** The Rust client called a member stalled only if a later first attempt was saved elsewhere, or if fewer than 8 messages were pending. A steady load with one `entry` has neither. The load generator concealed
that, because it is one client at all locations. The Python client tried its `entry` first even while it avoided that member.

**Fix.** In Rust, an overdue receipt makes the next message go to another member too. If that one saves it before the entry has answered anything, the entry has stalled. Python sends an avoided entry only [copies](../client-copies.md).

**Cost.** One duplicate per two hedge delays while a receipt is overdue.

**Tests.** `steady_load_leaves_its_only_entry_replica_if_that_stalls` and `test_no_message_waits_for_an_entry_that_has_stalled`.
