# A restore onto a log ignored `retention_s`

`backup restore` added every missing block of an archive's backup to a pruning member, which could fill its disk with blocks that it would prune at its start.

It now omits the blocks that are older than `retention_s`, and lists them as omitted. Age is measured from the disk's newest block, not from the backup's, whose own newest blocks can have expired.
Held blocks are repaired at any age. An empty directory still gets the whole backup, since its service may have to replay it.

Test: `restores_no_expired_block_into_the_log_of_a_pruning_member`.
