# An epoch's proof that overtook its closing block halted the group

A model tester of operations found two cases. Hostile members formed the closing certificate alone, and served the proof but not the block. And a group that
moved to new hosts through learners left its last blocks at the removed members only, with which the new ones no longer linked.

**Cause.** A replica that knew a later epoch stopped finalizing in its own, and linked only with the later epoch's members.

**Fix.** The proof's certificate finalizes the blocks that the replica holds, and is sent to the members that are still in that epoch. Until its log reaches the
newest epoch, a replica also fetches history from the members that this epoch dropped. Their claims count toward no threshold.

**Cost.** None.

**Tests.** `closing_block_becomes_final_when_only_a_member_without_it_gets_the_proof`, `learners_fetch_the_last_blocks_from_the_members_that_they_replace`.
