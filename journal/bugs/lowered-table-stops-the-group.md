# A lowered `max_live_messages` stopped the group without a warning

Found by a model tester. With a value below the unexpired messages, the group refused every message until enough had expired.

**Cause.** No safety check of `member propose` read the number of live messages.

**Fix.** `propose` and `approve` refuse a lower value that does not exceed the signer's count, unless forced.

**Test.** `full_deduplication_table_is_named`.

**Cost.** One status call for such a change.
