//! The state of the service and of the snapshots, for the API.

use serde::{Deserialize, Serialize};
use stockade_types::HeightRanges;

use super::ServiceGateway;

/// In every state other than `Current`, the replica replies busy to submissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServiceState {
    Current,
    /// More than `service.max_lag_blocks` or `service.max_lag_ms` behind the log.
    Lagging,
    /// Not connected, or not answering.
    Down,
    /// It returns an error for a block, a snapshot or an admission.
    Failing,
    /// Its next block is pruned or damaged, so it awaits or restores a certified snapshot.
    Restoring,
    /// Its state is above the log, which is catching up.
    Ahead,
    /// Its state does not come from this group's log.
    Foreign,
    /// `f + 1` members have another state or other results, or a replay has given other results than the stored ones.
    Diverged,
    /// It does not support the `service_version` of its next block.
    UnsupportedVersion,
}

impl ServiceState {
    pub const ALL: [Self; 9] = [
        Self::Current,
        Self::Lagging,
        Self::Down,
        Self::Failing,
        Self::Restoring,
        Self::Ahead,
        Self::Foreign,
        Self::Diverged,
        Self::UnsupportedVersion,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Current => "current",
            Self::Lagging => "lagging",
            Self::Down => "down",
            Self::Failing => "failing",
            Self::Restoring => "restoring",
            Self::Ahead => "ahead",
            Self::Foreign => "foreign",
            Self::Diverged => "diverged",
            Self::UnsupportedVersion => "unsupported_version",
        }
    }
}

/// A state other than [`ServiceState::Current`], with its cause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Outage {
    pub state: ServiceState,
    pub message: String,
}

impl Outage {
    pub fn new(state: ServiceState, message: String) -> Self {
        Self { state, message }
    }
}

/// The results that a replica stores. It is up to a second old, and includes results with damage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldResults {
    /// The indexes of the held messages that have a stored result.
    pub index_ranges: HeightRanges,
    /// The messages below this index are older than `retention_s`.
    pub expired_end_index: u64,
    /// The service has yet to apply the messages from this index. `None` until its first block after a start or a restore.
    pub next_index: Option<u64>,
    /// Whether it can sign results that it has pruned.
    #[serde(skip)]
    pub has_roots: bool,
}

/// The `Option`s about the service are `None` without one.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ServiceStatus {
    /// While it is `false`, the replica replies busy.
    pub is_service_current: Option<bool>,
    pub service_state: Option<ServiceState>,
    /// Why the service is not current.
    pub service_error: Option<String>,
    pub service_applied_height: Option<u64>,
    /// What the service stated when it last connected.
    pub supported_service_versions: Option<Vec<u64>>,
    pub held_results: Option<HeldResults>,
    /// The replica is not ready until it has the results up to this height that its peers can supply.
    pub awaited_result_height: Option<u64>,
    /// Of the complete snapshots on this replica's disk.
    pub snapshot_heights: Vec<u64>,
    /// The newest of those that `f + 1` members have signed.
    pub certified_snapshot_height: Option<u64>,
    /// The configured, default or inherited snapshot interval; `None` if the replica takes no snapshots.
    pub effective_interval_blocks: Option<u64>,
    /// `f + 1` members signed another snapshot at this height than this replica, so nothing is pruned.
    pub disputed_snapshot_height: Option<u64>,
    /// The start of the held range that contains the head.
    pub first_height: u64,
    /// The greatest height that is known to be older than `retention_s`, or 0.
    pub expired_height: u64,
    /// An upper bound on the blocks of the retention period that the replica is still fetching.
    pub missing_retained_block_count: u64,
    /// Set while a snapshot or retained blocks are missing, which keeps the replica from being ready.
    pub sync_error: Option<String>,
    /// See [`crate::DrainReport::archive_members`]. `None` if the replica has `retention_s`.
    #[serde(skip)]
    pub(crate) archive_peers: Option<stockade_types::MemberSet>,
    #[serde(skip)]
    pub(crate) gateway: Option<ServiceGateway>,
    #[serde(skip)]
    pub(crate) snapshot_store: Option<std::sync::Arc<super::SnapshotStore>>,
}
