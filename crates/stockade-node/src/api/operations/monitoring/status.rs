//! The document of `GET /v1/status`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use serde::Serialize;
use stockade_accountability::{ComplaintTally, MemberStatus, SanctionSummary};
use stockade_proto::ErrorCode;
use stockade_replica::{ReplicaStatus, Role};
use stockade_storage::Reader;
use stockade_transport::PeerStats;
use stockade_types::{Digest, HeightRanges, ReplicaId, Thresholds};
use tokio::sync::watch;

use super::event_log::EventLog;
use crate::{
    Event, NodeConfig,
    api::{
        limits::{HeaviestClients, Quotas, TlsContext},
        operations::{encode_json, log_progress::LogProgress},
    },
    health::Health,
    mutex::lock,
    node_status::get_boot_time,
};

/// The transport's counters of one peer, in `GET /v1/status`.
#[derive(Serialize)]
pub struct LinkStatus {
    replica: ReplicaId,
    sent_bytes: u64,
    received_bytes: u64,
    quota_drop_count: u64,
    read_pause_count: u64,
    send_count: u64,
    incompatible_wire_version: Option<u32>,
    is_address_unreachable: bool,
}

impl LinkStatus {
    pub fn from_stats(&(replica, stats): &(ReplicaId, PeerStats)) -> Self {
        let PeerStats { sent_bytes, received_bytes, quota_drops, read_pauses, .. } = stats;
        Self {
            replica,
            sent_bytes,
            received_bytes,
            quota_drop_count: quota_drops,
            read_pause_count: read_pauses,
            send_count: stats.send_count,
            incompatible_wire_version: stats.incompatible_wire_version,
            is_address_unreachable: stats.is_address_unreachable,
        }
    }
}

/// The part of the configuration that the status document shows.
#[derive(Clone, Copy, Serialize)]
pub struct Settings {
    peer_bytes_per_s: u64,
    pub retention_s: Option<u64>,
    /// `None` for the default.
    snapshot_interval_blocks: Option<u64>,
}

impl Settings {
    pub fn from_config(config: &NodeConfig) -> Self {
        Self {
            peer_bytes_per_s: config.peer_bytes_per_s,
            retention_s: config.snapshots.retention_s,
            snapshot_interval_blocks: config.snapshots.interval_blocks,
        }
    }
}

#[derive(Serialize)]
pub struct StatusDocument {
    #[serde(flatten)]
    pub status: ReplicaStatus,
    #[serde(flatten)]
    pub health: Health,
    /// Whether the replica has fresh evidence that its log is complete.
    pub is_caught_up: bool,
    has_read_lease: bool,
    #[serde(flatten)]
    pub service: crate::ServiceStatus,
    has_service: bool,
    #[serde(flatten)]
    pub settings: Settings,
    pub certificate_expires_at_ms: Option<u64>,
    pub group_id: Digest,
    pub group_name: String,
    /// Of the newest known epoch. Each recovery changes it.
    pub signing_id: Digest,
    pub members: Vec<MemberStatus>,
    pub thresholds: Thresholds,
    /// The first index of the held range that contains the newest block.
    first_index: u64,
    /// The first index of the oldest held range.
    #[serde(skip)]
    pub lowest_index: u64,
    /// The stored heights, including the damaged ones.
    pub held_ranges: HeightRanges,
    pub damaged_ranges: HeightRanges,
    pub disk_used_bytes: u64,
    pub disk_free_bytes: u64,
    pub is_space_low: bool,
    pub damaged_block_count: usize,
    /// Submissions that were refused as busy since the start.
    busy_count: u64,
    /// The same by cause.
    pub busy_counts: BTreeMap<String, u64>,
    #[serde(flatten)]
    pub clients: HeaviestClients,
    pub version: &'static str,
    /// The members whose votes arrive.
    voters: Vec<ReplicaId>,
    /// See [`ReplicaStatus::count_spare_votes`].
    spare_vote_count: i64,
    pub complaints: Vec<ComplaintTally>,
    sanctions: Vec<SanctionSummary>,
    links: Vec<LinkStatus>,
    /// Oldest first.
    events: Vec<Event>,
}

impl StatusDocument {
    /// A follower has no id, and knows neither the view nor the votes.
    pub fn encode_json(&self) -> String {
        if self.status.role != Role::Follower {
            return encode_json(self);
        }
        let mut document = serde_json::to_value(self).expect("the document has only string keys");
        for name in ["replica", "view", "leader", "spare_vote_count"] {
            document[name] = serde_json::Value::Null;
        }
        document.to_string()
    }
}

/// What the status document, the metrics and the samples are read from.
pub struct StatusSource {
    pub settings: Settings,
    pub tls: Option<watch::Receiver<Arc<TlsContext>>>,
    pub progress: Arc<LogProgress>,
    pub reader: Reader,
    pub quotas: Arc<Quotas>,
    pub events: Mutex<EventLog>,
}

impl StatusSource {
    pub fn build_status(&self) -> StatusDocument {
        let (node_status, reader) = (self.progress.get_node_status(), &self.reader);
        let (mut status, membership, disk) =
            (node_status.status.clone(), node_status.epochs.get_newest(), reader.get_disk_usage());
        // The node status is older than the receipts that clients may hold.
        if let Some(summary) =
            self.progress.get_delivered_summary().filter(|summary| summary.height > status.height)
        {
            (status.height, status.message_count) = (summary.height, summary.get_end_index());
            status.block_timestamp_ms = summary.timestamp_ms;
            status.certified_height = status.certified_height.max(summary.height);
        }
        let mut health = node_status.get_health().into_owned();
        if status.role == Role::Follower {
            // It is missing until the event loop has started.
            health.follower.get_or_insert_default();
        }
        status.is_ready = health.problem.is_none();
        StatusDocument {
            voters: status.list_voters().collect(),
            spare_vote_count: status.count_spare_votes(membership.thresholds.quorum),
            complaints: node_status.governance.list_complaint_tallies(),
            sanctions: node_status.governance.list_sanctions(),
            links: node_status.links.iter().map(LinkStatus::from_stats).collect(),
            events: lock(&self.events).list_events(),
            settings: self.settings,
            health,
            is_caught_up: node_status.get_complete_height().is_some(),
            has_service: node_status.service.is_service_current.is_some(),
            certificate_expires_at_ms: self.tls.as_ref().map(|tls| tls.borrow().expires_at_ms),
            status,
            group_id: node_status.epochs.get_group_id(),
            group_name: membership.epoch.name.clone(),
            signing_id: membership.signing_id,
            members: node_status.governance.get_member_states(),
            thresholds: membership.thresholds,
            first_index: reader.get_first_index(),
            lowest_index: reader.get_lowest_index(),
            held_ranges: reader.get_held_ranges(),
            damaged_ranges: reader.get_damaged_ranges(),
            has_read_lease: node_status.read_lease_expiry > get_boot_time(),
            disk_used_bytes: disk.used_bytes,
            disk_free_bytes: disk.free_bytes,
            is_space_low: node_status.is_space_low,
            service: node_status.service.clone(),
            busy_count: self.quotas.refusals.get_count(ErrorCode::Busy),
            busy_counts: self.quotas.refusals.list_cause_counts(ErrorCode::Busy),
            clients: lock(&self.quotas.usage).heaviest.clone(),
            damaged_block_count: node_status.damaged_block_count,
            version: crate::VERSION,
        }
    }
}
