# No member started after a recovery from a log whose last block was damaged

A model developer found it by reading, and reproduced it on real processes. Every command succeeded, and all four replicas then exited at their start.

**Cause.** A checkpoint follows its block's record and can outlast it. The backup ended below that block, `apply` copied its segments whole, and the recovery reused the height. The start then chose the
checkpoint of the abandoned block. A disk that kept its own log had the same fault, and also kept the snapshot of a stored but unreadable block.

**Fix.** A backup with a checkpoint or an epoch proof above its last block is imported block by block. `apply` replaces a log that has one above its newest readable block, and otherwise deletes the snapshots and id runs above that block.

**Cost.** Such a disk gets a full import, and its log moves to `replaced-log-1/`.

**Test.** `recovers_without_the_checkpoint_and_the_snapshot_of_a_lost_last_block`.
