# Recovering a group that lost more than `f` disks

## Problem

A replica without its signing state votes again only after a quorum has ordered its rejoin. With more than `f` such
replicas there is no quorum, so the group stayed down although whole logs survived. The runbook's only advice was to back up keys.

## Options

| Option | Why not, or why |
|---|---|
| A new group that imports the log | Every receipt and message id binds the group id |
| Initialize the lost disks as voters again | They may contradict forgotten votes, and certainly sign their lanes' sequences twice, which convicts them |
| A new kind of epoch proof | Needs a new format, and a change in four verifiers and every deployed client |
| Only a closing block, certified offline | Clients accept it. Replicas do not: they derive the next epoch from governance and assert its digest, so any member that later syncs through that block would stop |
| A closing block after one member's rejoin record | One round of signatures, but only that member gets a new incarnation |
| **A block of operator approvals, then the closing block** | Chosen. Governance derives the epoch as usual, and no replica or client changed. It costs two rounds, because the header that the second signs covers the signatures of the first |

The change reinstates every unconvicted member. A new incarnation already voids earlier evidence, so lost disks cannot
incriminate anyone. Three details keep the recovery from creating evidence itself: its votes are in view 2^52; its batches carry
no valid signature, since the certified header authenticates them; and a signer discards its signing state before the
second round, so the old epoch cannot continue beside the new one.

## The longest certified log is not enough

The first design kept only certified blocks. But a receipt goes out before the final record is synced, so even a surviving
replica may hold a block that it acknowledged only as prepared. The plan therefore runs the view change's rule offline over all
backups, and executes the highest prepared chain. That also yields the exact statement: with more than `n - q` intact signers,
nothing acknowledged is lost. Half of the disks always meets that.

## Backups

- A logical export through the API would lose checkpoints, prepared blocks and snapshots. The backup copies segments instead.
  Finished ones never change, and the newest is copied up to one commit, so the running replica takes no part.
- Keeping the signing state with a rejoin nonce was rejected: restoring one backup twice would reuse the nonce, and vote in an
  incarnation that had already voted. The copy has no state, and its prepare certificate is stored beside it.
- Empty members could download the log after the recovery. Every member gets the backup instead, because a snapshot download needs
  `f + 1` holders, and a recovery may have one.

## Runs

Release builds on loopback, one run each, on a shared 32-core machine at load 30. All replicas were killed under load, and the data
directories of the lower half of the ids, including the leader's, were deleted. Each sampled receipt was looked up at every replica afterwards.

| Members, disks lost | Load | Kept messages | Prepared blocks kept | Sampled receipts, all found | All commands, in sequence | Ready after |
|---|---|---|---|---|---|---|
| 13, 7 | 4,000/s | 41,163 | 1 | 2,982 | 12 s | 0.4 s |
| 13, 7; disks written by 171778e | 4,000/s | 42,048 | 1 | 3,584 | 12 s | 0.7 s |
| 40, 20 | 4,000/s | 49,243 | 1 | 4,562 | 49 s | 0.8 s |
| 7, 4; key-value service, pruned logs | 250/s | 2,239 | 0 | 2,239 | 2 s | 0.5 s |

The `verify` command of 171778e accepted the newest receipts with the recovered group file. In none of these runs was a sampled
receipt above the longest certified log, so only the constructed-disk tests exercise that case. Logs of many GiB were not tried;
`create`, `plan` and `apply` each read the whole backup.
