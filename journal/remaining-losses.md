# Losses that were examined and not fixed

Each has a row in the known issues. None of these options was built.

| Loss | Option | Why not |
|---|---|---|
| The digests of pruned results after a recovery from at most `f` pruning members | Store `f + 1` signatures with each window's statement | It would close the loss. With 40 members that is about 1 kB per window for ever instead of 90 bytes, and each change of keys must renew all of them |
| | Adopt the roots from an archive's certificates after the recovery | A member archive is normally in the plan, and members cannot ask a follower |
| Proofs after the loss of all but `f` disks and keys | Date each statement through the log | It needs a new rules version and record kind, which touch replay, checkpoints and recovery plans |
