# A restore of `stockade-service` reordered indexes and triggers

Found by a model tester of the clients and services. Restored services had the same digest as the others, and then credited another row in an upsert. With two of four restored, all diverged.

**Cause.** SQLite checks indexes, fires triggers and runs foreign key actions in an order that follows their creation. The record of changes sorted indexes and tables by name,
and missed a trigger that was created again with the same text.

**Fix.** A changed order counts as a change. The record has each changed index and trigger with all its successors, in the order of creation, and tables too if foreign keys are on.

**Test.** `test_restore_keeps_the_order_of_creation_that_decides_results`.

**Second find.** A model tester of links dropped the first two of three triggers, and created them again in reverse order. The second had its initial text and position, so it left the record,
although it now followed the third. Equal positions do not imply an equal order. The unrecorded objects of a type are now the longest prefix that is a subsequence of the initial ones, so the record
depends only on the current objects. `test_restore_keeps_the_order_of_creation_after_random_schema_changes` restores after each of 480 random blocks, and failed for 3 of its 12 seeds without this fix.
