# Names and exports

**Problem.** Many names were metaphors, such as `Conduct`, `Dissent`, `Standing` and `room`. "Sync" meant both `fdatasync` and fetching from peers, so
`deliver_synced_blocks` and `Input::Synced` were unrelated. "Snapshot" meant both a service's state and the node's published status. Glob exports hid each crate's interface.

| Option | Result |
|---|---|
| Rename everything | Breaks configurations, dashboards and programs that use `sync_bytes_per_s`, `sync_error` or `Proof::get_culprit` |
| Rename the internal names only (chosen) | No encoding, key or public name changes. A few public names keep the old vocabulary |

The file extension `standing` and its digest's domain are stored data, so they stay too. Entries that precede this one use the old names.

| Old | New |
|---|---|
| `SyncRequest`, `SyncFrame` and the like; `SyncedBlock`; `HistorySync` | `CatchUpRequest`, `CatchUpFrame`; `FetchedBlock`; `HistoryFetcher` |
| `convicted`, `unfit`, `Conduct`, `Dissent` | `proven_faulty`, `ineligible`, `MisbehaviorDetector`, `ConflictingVote` |
| `Succession`, `LaneFacts`, `Position` | `LeaderSelector`, `LaneObservation`, `PeerState` |
| `NodeSnapshot`, `SnapshotStanding`, `prompt` | `NodeStatus`, `SnapshotCertification`, `recovery_notification` |
| `room` | `capacity`, or `space` for bytes and table entries |

**Import cycles.** Moving shared error types, constants and functions reduced them from 25 to 19, by a textual count that ignores imports from a parent module.
The large ones join files that implement one struct, or an event enum and its producers, as in storage, the node and the simulator. Those need a redesign, not a move.
