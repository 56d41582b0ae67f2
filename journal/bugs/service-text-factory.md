# A service's `text_factory` stopped the updates of the digest

Found by a model tester of the fixes, before the release. After `apply_message` set `database.text_factory = bytes`, the digest ignored all writes, and two restarts made all four services `diverged`.

**Cause.** The library read table names through the service's `text_factory`, and bound them again as BLOBs, which matched no row.

**Fix.** The service's `text_factory` is in effect only while its code runs. It persists between messages, as in 66b9789. The `text_factory` and `row_factory` of a query that writes no longer apply to later messages (`service-connection-state.md`).

**Cost.** None.

**Test.** `test_text_factory_applies_only_to_the_statements_of_the_service` and `test_factories_of_a_writing_query_do_not_apply_to_messages`. The tester's case passes on real processes.
