//! What a replica reported in one second of a run.

use serde::{Deserialize, Serialize};
use stockade_types::ReplicaId;

use super::retention::LogStart;
use crate::measurements::MemberState;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MemberStatus {
    pub replica: ReplicaId,
    pub state: MemberState,
}

#[derive(Default, Serialize)]
pub(super) struct Sample {
    pub rss_bytes: u64,
    pub cpu_cores: f64,
    pub peer_bytes_per_s: Option<u64>,
    pub sanctioned: Option<Vec<MemberStatus>>,
    /// Of a ready replica.
    pub log_start: Option<LogStart>,
}
