//! Logs changes of the replica's status.
//!
//! Invariant: whatever peers do, the status is compared at most once per [`COMPARE_INTERVAL`] and each comparison
//! writes a bounded number of lines. A replica in a steady state writes none.

use std::time::Duration;

use stockade_replica::ReplicaStatus;
use stockade_types::{Instant, Now};

use crate::{Cause, NodeStatus};

const COMPARE_INTERVAL: Duration = Duration::from_secs(1);
/// For conditions that persist or can alternate: catch-up, links, suspicion and back pressure.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// A smaller distance from the group's height is normal pipelining.
const CATCH_UP_LAG_BLOCKS: u64 = 100;

#[derive(Default)]
pub(crate) struct StatusLog {
    compared: Option<ReplicaStatus>,
    cause: Option<Cause>,
    next_comparison: Instant,
    /// The time and the delivered height of the last progress check.
    progress: Option<(Instant, u64)>,
    disconnected: Vec<usize>,
    next_back_pressure_line: Instant,
}

impl StatusLog {
    pub fn log_changes(&mut self, now: Now, node_status: &NodeStatus) {
        if now.instant < self.next_comparison {
            return;
        }
        self.next_comparison = now.instant + COMPARE_INTERVAL;
        let status = &node_status.status;
        let &ReplicaStatus { role, epoch, view, leader, height, .. } = status;
        let previous = self.compared.replace(status.clone());
        if previous.as_ref().is_none_or(|previous| previous.role != role) {
            tracing::info!(?role, height, "role changed");
        }
        if previous.is_none_or(|previous| (previous.epoch, previous.view) != (epoch, view)) {
            let member_count = node_status.epochs.get_newest().members.len();
            tracing::info!(epoch, view, %leader, member_count, height, "entered view");
        }
        if std::mem::replace(&mut self.cause, node_status.health.get_cause()) != self.cause {
            match &node_status.health.problem {
                Some(problem) => {
                    tracing::warn!(cause = problem.cause.get_name(), "not ready: {}", problem.message)
                }
                None => tracing::info!("ready"),
            }
        }
        self.log_progress(now, status);
    }

    fn log_progress(&mut self, now: Now, status: &ReplicaStatus) {
        let &ReplicaStatus { height, group_height, message_count, .. } = status;
        let (previous_instant, previous_height) = *self.progress.get_or_insert((now.instant, height));
        let elapsed = now.instant - previous_instant;
        if elapsed < PROGRESS_INTERVAL {
            return;
        }
        self.progress = Some((now.instant, height));
        if group_height.saturating_sub(height) > CATCH_UP_LAG_BLOCKS {
            let blocks_per_s = (height.saturating_sub(previous_height) as f64 / elapsed.as_secs_f64()) as u64;
            tracing::info!(height, group_height, message_count, blocks_per_s, "catching up");
        }
        if let Some(reason) = &status.suspicion {
            tracing::warn!(leader = %status.leader, reason, "suspecting the leader");
        }
        let disconnected: Vec<_> = status
            .peers
            .iter()
            .filter(|peer| !peer.is_connected)
            .map(|peer| peer.replica.to_index())
            .collect();
        if disconnected != self.disconnected {
            tracing::info!(?disconnected, peer_count = status.peers.len(), "links changed");
            self.disconnected = disconnected;
        }
    }

    pub fn log_back_pressure(&mut self, now: Now, storage_queue_bytes: usize) {
        if now.instant >= self.next_back_pressure_line {
            self.next_back_pressure_line = now.instant + PROGRESS_INTERVAL;
            tracing::warn!(storage_queue_bytes, "storage or the API is behind; input is paused");
        }
    }
}
