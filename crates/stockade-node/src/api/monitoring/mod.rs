//! What operators read: Prometheus metrics, the status page and the samples behind its charts.
//!
//! Invariant: a message costs one histogram increment, under a lock that its receipt already holds. Everything else
//! is read from existing counters when it is requested.

mod metrics;
mod page;
mod samples;

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

pub(super) use page::{PAGE_POLICY, STATUS_PAGE, STATUS_SCRIPT};
pub(super) use samples::{LatencyRecorder, SampleLog};
use serde::Serialize;
use stockade_client::proto::ErrorCode;
use stockade_transport::PeerStats;
use stockade_types::ReplicaId;

use super::{Api, lock};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Submissions that ended with an error, by its code.
#[derive(Default)]
pub(super) struct RefusalCounts(Mutex<BTreeMap<ErrorCode, u64>>);

impl RefusalCounts {
    pub fn add_refusals(&self, code: ErrorCode, message_count: usize) {
        *lock(&self.0).entry(code).or_default() += message_count as u64;
    }

    pub fn get_count(&self, code: ErrorCode) -> u64 {
        lock(&self.0).get(&code).copied().unwrap_or(0)
    }
}

/// The transport's counters of one peer, in `GET /v1/status`.
#[derive(Serialize)]
pub(super) struct LinkStatus {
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

impl Api {
    pub async fn record_samples(&self) -> std::convert::Infallible {
        let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let (latencies, summary) = {
                let mut waiters = lock(&self.waiters);
                (std::mem::take(&mut waiters.latencies), waiters.summary)
            };
            let snapshot = self.node.get_snapshot();
            let counters = samples::Counters {
                is_ready: snapshot.get_health().problem.is_none(),
                is_caught_up: snapshot.get_complete_height().is_some(),
                time: std::time::Instant::now(),
                message_count: summary.map_or(snapshot.status.message_count, |newest| newest.get_end_index()),
                busy_count: self.quotas.refusals.get_count(ErrorCode::Busy),
                disk_headroom_bytes: self.history.reader.get_disk_usage().headroom_bytes,
            };
            lock(&self.samples).add_sample(counters, &latencies);
        }
    }

    /// Returns the reply to `GET /v1/samples`.
    pub fn encode_samples(&self) -> String {
        serde_json::json!({"samples": lock(&self.samples).list_samples()}).to_string()
    }
}
