# A replica was ready without its retained history

A model tester of services showed this known limit on real processes: after a pause of 6 s, or the loss of a holder, a
replica reported ready and answered `pruned` for a retained message.

**Cause.** After 5 s without progress, the claims of `f` peers ended the backfill.

**Fix.** The timeout needs the claims of `f + 1` peers, one of which is correct. A first fix required a quorum. It kept a
member of five unready while another was down, because members prune whole segments and one still had the block.

**Cost.** While fewer than `f + 1` peers hold the next block and fewer than `f + 1` have pruned it, the replica votes but is
not ready. That takes `f` members that are down, and ends when one returns or the block expires.

**Attempt.** Members that are down were counted like those that have pruned the block. That passed the open test, and brought this bug back on real processes: after the loss of one
holder, the ready replica answered `pruned` for a message of 22 s with `retention_s = 40`. The two cases are one execution, so the replica could only be ready by taking the block from `f` holders. No
digest covers a record's batch list or message locations, and those holders may all be hostile while the others are merely slow. The replica therefore waits.

A second model tried to refute this, and found that it holds only for the whole record. The chain of summaries below the snapshot proves each block's message ids and their order, so one
holder suffices for what clients read. The replica could serve such a block to clients, vouch for it to no peer, and repair it once `f + 1` holders run. That needs a stored mark for an
unconfirmed record, and was not built. The case is open, and not impossible to fix.

**Test.** `gives_up_on_a_retained_block_only_once_a_correct_member_lacks_it`. `becomes_ready_while_f_members_are_down_and_f_hold_the_next_retained_block` is expected to fail.

## What the backfill from one holder needs

A third model worked the design out, and did not build it.

- The mark must be durable and survive backups and recoveries. A volatile one, whose blocks a start deletes, loses history once an operator has replaced the holder of a ready replica.
- A replica with unconfirmed blocks is neither a holder nor a member that has pruned them, so the inventory needs a second height. It must also pass them on, or replacing the members in turn loses them.
- It must confirm or replace them when `f + 1` holders return. Otherwise the group has fewer members that vouch for a block than it has today.
- One hostile holder can omit every certificate, send a record without end, and list a lane's whole history in each block. Each needs a bound.
- The record cannot be verified instead. `backlog_bytes` fixes only the sum of the lanes' charges, and which copy of a message was delivered depends on the deduplication table.

By the code, the wait needs unequal `retention_s`, or more than `f` other members that are down, hostile or still fetching. A correct member prunes a block only if its successor is
older than `retention_s`, and a replica with the same setting is ready once it has that successor.
