//! The state of the service and of the snapshots, for the API.

use serde::Serialize;

use super::{
    ServiceGateway,
    state::{HeldResults, ServiceState},
};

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
    /// The results of these blocks await a reset of the service, and the blocks that recompute them are not pruned.
    pub missed_result_heights: stockade_types::HeightRanges,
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
    /// An upper bound on the blocks of the retention period that the log lacks, whether or not a peer has them.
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
    /// The API adds to them, and the event loop takes them.
    #[serde(skip)]
    pub(crate) follower_needs: std::sync::Arc<std::sync::Mutex<stockade_sync::FollowerNeeds>>,
}
