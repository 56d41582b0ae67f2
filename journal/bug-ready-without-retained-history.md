# A replica was ready without its retained history

A model tester of services showed this known limit on real processes: after a pause of 6 s, or the loss of a holder, a
replica reported ready and answered `pruned` for a retained message.

**Cause.** After 5 s without progress, the claims of `f` peers ended the backfill.

**Fix.** The timeout needs the claims of `f + 1` peers, one of which is correct. A first fix required a quorum. It kept a
member of five unready while another was down, because members prune whole segments and one still had the block.

**Cost.** While fewer than `f + 1` peers hold the next block and fewer than `f + 1` have pruned it, the replica votes but is
not ready. That takes `f` members that are down, and ends when one returns or the block expires.

**Test.** `gives_up_on_a_retained_block_only_once_a_correct_member_lacks_it`.
