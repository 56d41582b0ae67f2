# A trigger whose `WHEN` clause stayed true stopped every `stockade-service`

Found by a model reviewer of the earlier fixes. A model tester had named mutual recursion as a lead.

**Cause.** The check at the start finds only a trigger without `WHEN` that fires itself. Any other endless recursion failed the block on every member, at every retry.

**Fix.** SQLite's error for the depth limit rejects the message, since every replica gets it.

**Not changed.** The library's triggers stay recursive, unlike SQLite's default, so such a trigger rejects every message that fires it. The digest needs the `DELETE` triggers of `REPLACE`, and stored
logs were applied with recursion.

**Test.** `test_endless_trigger_recursion_rejects_only_its_message`.
