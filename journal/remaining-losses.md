# Losses that were examined and not fixed

Each has a row in the known issues. None of these options was built.

| Loss | Option | Why not |
|---|---|---|
| Unproven results after a recovery before the first snapshot | Give the new disks the survivor's `initial-state/` | Nobody has signed it. A hostile survivor would choose the state of every service |
| | Take a signed snapshot at height 1 | It would close the loss. But every reset would then restore that state instead of the service's own initial one, and a service without snapshots would be `degraded` from its start. The trigger lies in a group's first 16,384 blocks, and `apply` prints the reset that avoids the loss |
| The digests of pruned results after a recovery from at most `f` pruning members | Store `f + 1` signatures with each window's statement | It would close the loss. With 40 members that is about 1 kB per window for ever instead of 90 bytes, and each change of keys must renew all of them |
| | Adopt the roots from an archive's certificates after the recovery | A member archive is normally in the plan, and members cannot ask a follower |
| Results that every member missed, with a service that cannot go back | Keep the snapshot below them and all later blocks until an operator resets `f + 1` services | Pruning stops for results that no client has seen, and the loss remains if nobody acts before the disks fill |
| Proofs after the loss of all but `f` disks and keys | Date each statement through the log | It needs a new rules version and record kind, which touch replay, checkpoints and recovery plans |
| Roots and summaries at the ends of a gap that outlasts them | Keep those at the ends of each archive's stated ranges | The archive is down while they are deleted, so the members must store its last ranges, and new disks must inherit them. It does not cover followers |
| A ledger's export that is pruned before its import | Import the proven balance of the export account, which is the sum of its exports | The target has not recorded the amounts of earlier imports, so it could pay them twice. Recording them changes the state digests, and needs a new service version in both groups |
