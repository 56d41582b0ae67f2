# An upsert after a corrupting UPDATE failed its block at every attempt

Found by a model's fuzzer, in 2 of 600 random histories. Not run on real processes.

**Cause.** Where the integrity scan decides, as in the block that creates the trigger, statements run on the corrupt index until the scan. An upsert that meets an index entry
without a row fails with `SQLITE_CORRUPT`, and only `SQLITE_CORRUPT_INDEX` started the search for the corrupting message. Every service would have halted at that block.

**Fix.** `SQLITE_CORRUPT` with the upsert's text, `corrupt database`, counts too. A damaged page has another text and still fails the block, and a message is still rejected only if the committed database is intact.

**Cost.** None.

**Test.** `test_upsert_on_an_index_that_its_message_has_corrupted_rejects_that_message`.
