# A replica on a full disk never pruned again

Found by model testers of storage and of services. A restart, a service outage or a burst filled a disk whose blocks then
expired, and the replica stayed paused. On `f + 1` disks the group halted.

**Cause.** Freeing space needed progress. A paused replica confirmed no snapshot and started no state sync, its block time
stood still, and a restart forgot which snapshots were confirmed. Members with free space kept admitting messages.

**Fix.** Confirmations are stored. Block time advances with the monotonic clock while no block arrives. A paused replica
still exchanges inventories, serves history and restores a snapshot. While `f + 1` members state that their space is
low, every member replies busy and the leader limits every lane, because a hostile member would not stop by itself. Voters
replace a leader that exceeds the limit.

**Cost.** One flag in the inventory frame. A group admits no more than its `f + 1` smallest disks hold. An admitted
message that is not ordered within 1 s of that state waits for its lane's share of 8 KiB/s.

**Tests.** `replica_that_a_full_disk_has_paused_becomes_ready_once_its_blocks_expire`,
`member_with_free_space_replies_busy_while_f_plus_one_peers_have_little`, and the two tests of filler in the simulator's `retention.rs`.
