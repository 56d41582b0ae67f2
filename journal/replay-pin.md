# Keeping what recomputes missed results

A running service that cannot go back cannot state a block's results again, and the contract has no call that resets it. An empty one can, while the state below the block and the later blocks exist.

| Question | Options | Choice |
|---|---|---|
| Which state | The newest certified snapshot below the block; a copy of it; the unsigned initial state | Hard links to that snapshot, which cost no time and no space until the store deletes it. Without one, the log from height 1, since a reset service has its initial state anyway |
| Until when | The result is stored; it is proven | Proven. The first member would otherwise prune an expired block before a second one has signed its result |
| What reads answer meanwhile | `unavailable`; `pruned` | `pruned`, or every subscriber with results would stop until an operator acts |
| A full disk | Keep the blocks and reply `busy`; prune | Prune once less than twice the reserve is left, with an error in the log |
| A service without results | Pin too; wait for the peers' answers | The pin ends at the first block without results while the store is empty, or when the peers answer that the block had none |

A pruning member deletes an expired result once it is proven, which was before an archive had fetched it in one of two runs. The archive then keeps its own pin, and the others sign its recomputed result from their roots.
A follower has no pin, so it can miss a result that is recomputed after `retention_s` in a group without a member archive.

## A recovery before the first snapshot

The new disks have no state below the unproven results, so their services cannot go back either. They now pin the log from height 1, and the results return after a reset at any later time.
These options would need no reset. They are reasoned, not built:

| Option | Why not |
|---|---|
| Give the new disks the survivor's `initial-state/` | Nobody has signed it. Comparing the state after the replay does not help: a hostile survivor can choose a value that the unproven messages read and then overwrite |
| A signed snapshot at height 1 | Every reset would restore it instead of the service's own initial state, a service without snapshots would be `degraded` from its start, and each plan would depend on its signers' keys |

## The model

`crash_model` runs four real replicas through the loss of three disks and of the survivor's recent proofs, two lost responses at every member, a restart and later snapshots. It does so for three kinds of service, before and after a snapshot.
One service is then reset under a wrong rule, and must end as `diverged`. The steps are fixed, not drawn: a run takes 30 s. Two lost responses more than 64 idle blocks apart are not covered, since that takes over a minute.

## Backups lack the pin

A recovery from backups alone forgets the missed heights, as the expected failure `recovery_from_a_backup_alone_keeps_the_missed_results` shows. No fix was attempted.
Copying the directory would not suffice: `apply` must also verify that snapshot, keep the expired blocks above it, and bound what a hostile backup's heights can pin.
