# A replica on a full disk never pruned again

Found by model testers of storage and of services. A restart, a service outage or a burst filled a disk whose blocks then
expired, and the replica stayed paused. On `f + 1` disks the group halted.

**Cause.** Freeing space needed progress. A paused replica confirmed no snapshot and started no state sync, its block time
stood still, and a restart forgot which snapshots were confirmed. Members with free space kept admitting messages.

**Fix.** Confirmations are stored. Block time advances with the monotonic clock while no block arrives. A paused replica
still exchanges inventories, serves history and restores a snapshot. A member replies busy while `f + 1` peers state that their space is low.

**Cost.** One flag in the inventory frame. A group admits no more than its `f + 1` smallest disks hold.

**Tests.** `replica_that_a_full_disk_has_paused_becomes_ready_once_its_blocks_expire` and
`member_with_free_space_replies_busy_while_f_plus_one_peers_have_little`.
