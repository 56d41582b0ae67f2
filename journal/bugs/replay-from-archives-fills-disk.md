# A pruning member replayed the archives until its disk was full

Found by a model tester of the operator's tools, on real processes. Two of four members were archives, and a member with `retention_s` lost its disk.
It fetched from height 1, reached `max_disk_bytes`, and stayed an observer across restarts.

**Cause.** A state sync started only if `f + 1` peers had pruned the next block. Pruning needs two confirmed snapshots, and no peer still held one at a height that the member had reached.

**Fix.** A replica also restores a snapshot if its space is low, it stores expired blocks that its own snapshots do not allow it to prune, two certified snapshots are above its height,
and `f + 1` peers hold its unexpired blocks. Low space starts it, not exhausted space, so that the reserve is left for the download.

**Cost.** The replay up to that point is discarded. If the file system is the limit and not `max_disk_bytes`, the snapshot must fit in the reserve, as for any state sync on a full disk.

**Tests.** `pruning_replica_with_an_empty_disk_rejoins_archives_that_exceed_its_disk` and `replaces_a_full_log_only_below_two_snapshots_and_if_peers_hold_its_unexpired_blocks`.
