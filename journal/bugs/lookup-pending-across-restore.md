# A lookup answered `pending` for a message that a restored snapshot covered

Found by a model's review of the API. Not run on real processes.

**Cause.** A lookup read whether the message was admitted before its read barrier, and used that after it. A snapshot restore during the barrier ends the admission, because the skipped blocks may hold the message.

**Fix.** `pending` stands only if the message is still admitted after the read. Otherwise the lookup runs once more without that assumption. A delivery now moves the head while it holds the waiters' lock, so no request sees the new head with the old admissions.

The other users of the barrier were read for the same mistake: rejected messages and records are judged again, and queries and epoch requests read their state after it. A restore publishes the node's snapshot before any later barrier passes.

**Cost.** A second read, and possibly a second barrier, for a lookup whose message loses its waiter meanwhile.

**Test.** `lookup_is_not_pending_if_a_snapshot_is_restored_during_its_barrier`.
