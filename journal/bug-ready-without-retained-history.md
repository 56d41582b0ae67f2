# A replica was ready without its retained history

A model tester of services showed this known limit on real processes: after a pause of 6 s, or the loss of a holder, a
replica reported ready and answered `pruned` for a retained message.

**Cause.** After 5 s without progress, the claims of `f` peers ended the backfill.

**Fix.** A timeout proves nothing. The backfill ends only once a quorum, the replica included, lacks the next block.

**Cost.** While fewer than `f + 1` holders respond, the replica stays unready until they do or the blocks expire.

**Test.** `gives_up_on_a_retained_block_only_once_a_correct_member_lacks_it`.
