# A new archive deleted the only copy of the history

Found by a model tester of storage, on real processes. The only archive had reported a damaged batch at height 204, and died while its replacement was at height 139.
One second later, the replacement restored a snapshot and deleted 805 intact messages.

**Cause.** An archive in its first replay discarded its blocks if only damaged peers claimed the next one, and one of them claimed block 1. No claim shows that the peer will still have an intact copy when it is fetched again.
The file `initial-sync` extended the rule across restarts.

**Fix.** The rule and the file are removed: a replica without retention restores a snapshot only while it stores no block. Instead, an empty archive requests no block from a peer that reports damage while
`f + 1` members have pruned block 1 or a record is lost, nor in its first second, in which the inventories arrive. It restores the snapshot first, and fetches the earlier blocks afterwards.

Under load, a peer's height arrived before its inventory, so the replay began anyway and two tests failed. The archive now asks for the inventories, and waits up to 1 s for each.
A member that has any peer's inventory sends its own to all, since a learner cannot ask.

**Cost.** An empty archive starts 1 s later if all holders report damage, and so does a learner of a group without snapshots. If only damaged peers have the pruned blocks, it depends on the snapshot's download.

**Open at first.** A replay that has begun stalls at damage that is reported later, or at a false record, until the operator moves the data directory away or restores a backup. A hostile peer can begin that replay by supplying block 1.
A fix needs a log with a gap between the replayed blocks and the snapshot, which the storage format lacks. Expected failure: `archive_that_restarts_during_its_stalled_first_replay_fetches_the_whole_log`.

**Tests.** `new_archive_keeps_its_replayed_blocks_if_their_source_loses_them`, `archive_keeps_its_first_replay_whatever_the_other_archive_states`,
`empty_archive_starts_no_replay_from_a_damaged_peer_while_a_snapshot_is_due`, `empty_archive_requests_no_block_before_the_inventory_of_its_holder`,
`sends_an_empty_inventory_to_every_peer_once_any_peer_has_sent_one`.

**Fixed later.** A restore now leaves a gap, so the archive downloads a snapshot and keeps its replayed blocks. The exclusion of damaged peers and the wait for inventories are deleted. See `journal/catch-up-modes.md`.
