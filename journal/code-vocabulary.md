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
| `heard_at`, `offence` | `status_received_at`, `violation` |
| `room` | `capacity`, or `space` for bytes and table entries |

**Import cycles.** A textual count that follows re-exports, and includes imports from a parent module, found 33 cycles with 194 Rust files. The first attempt had concluded that the large ones,
in storage, the node and the testbed, needed a redesign. That was wrong: moves removed all of them, and the simulator's trace digests stayed equal. Three moves sufficed:

| Cause | Move |
|---|---|
| A shared type or constant stood beside one of its users | A module of its own, such as `notifier.rs` or `layout.rs` |
| A struct stood beside methods that need higher modules | The struct goes down, and those methods stay, as for `FollowerStatus` |
| A constructor starts the parts that use its struct | The constructor goes up, as in `runner/lifecycle.rs` and `results/start.rs` |

The Python client keeps imports under `TYPE_CHECKING`, because errors carry messages and receipts. No cycle exists at run time.

**Repeated text.** Most runs of six equal lines are derives, field lists and signatures. Test fixtures and three `lock` functions were merged. The checker repeats the client's decoding on purpose.

**Code for earlier programs.** What remains serves an upgrade from the last release: optional heartbeats, optional status fields, `is_query_supported` and the testbed's `--previous-binary`.
