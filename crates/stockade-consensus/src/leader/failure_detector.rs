//! Detects a leader that has stopped: it is silent, certifies no block, or does not close the epoch.
//!
//! Worst delay: a leader can be silent for the silence timeout, and leave a group without own batches of its members
//! without a certificate for [`IDLE_BLOCK_INTERVAL`] and the progress timeout.
//! Memory: constant.

use std::time::Duration;

use stockade_types::{Instant, MemberSet, ReplicaId};

use super::ViewObservation;
use crate::{Context, tuning::*};

/// The timers of one view.
#[derive(Debug)]
pub(super) struct FailureDetector {
    progress_at: Instant,
    /// Since when the replica has known of a block that is not final.
    waiting_since: Option<Instant>,
    has_view_progress: bool,
    /// Since when the log has justified the next epoch.
    closing_since: Option<Instant>,
}

impl FailureDetector {
    pub fn start_view(now: Instant) -> Self {
        Self { progress_at: now, waiting_since: Some(now), has_view_progress: false, closing_since: None }
    }

    /// Records a commit certificate, and returns the time since the previous one.
    pub fn record_progress(&mut self, now: Instant) -> Duration {
        self.waiting_since = None;
        self.has_view_progress = true;
        now - std::mem::replace(&mut self.progress_at, now)
    }

    /// Call it while the replica is itself cut off or behind, so that a lack of progress says nothing about the leader.
    pub fn restart_timers(&mut self, now: Instant) {
        self.progress_at = now;
        self.waiting_since = None;
    }

    pub fn record_work(&mut self, now: Instant, has_unfinalized_blocks: bool, has_pending_epoch: bool) {
        self.waiting_since = self.waiting_since.or(has_unfinalized_blocks.then_some(now));
        self.closing_since = self.closing_since.or(Some(now)).filter(|_| has_pending_epoch);
    }

    pub fn has_view_progress(&self) -> bool {
        self.has_view_progress
    }

    pub fn is_progress_overdue(&self, now: Instant, timeout: Duration) -> bool {
        now > self.waiting_since.unwrap_or(self.progress_at + IDLE_BLOCK_INTERVAL) + timeout
    }

    pub fn is_closing_overdue(&self, now: Instant, progress_timeout: Duration) -> bool {
        self.closing_since.is_some_and(|since| now - since > 2 * progress_timeout)
    }
}

/// Returns when `leader` was last heard as a voter, or `None` if it has no link or has stopped voting.
pub(super) fn get_last_arrival_time(context: &Context, leader: ReplicaId) -> Option<Instant> {
    if leader == context.id {
        return Some(context.now.instant);
    }
    let peer = &context.peers[leader];
    let may_lead = peer.position.is_voter || peer.position.epoch < context.membership.epoch.number;
    peer.get_last_activity().filter(|_| peer.is_linked && may_lead)
}

/// Returns whether restarted members abstain, and the view cannot certify a block without them, so that no timeout is needed.
///
/// A linked voter counts however late its statuses are. Colluders that claim to abstain thus end only a view that they could
/// stall by withholding their prepares.
pub(super) fn is_view_blocked(context: &Context, view: &ViewObservation) -> bool {
    let (membership, own_member) = (context.membership, MemberSet::EMPTY.with(context.id));
    let voters = context.peers.select_members(|peer| peer.is_linked && peer.position.is_voter) | own_member;
    let abstaining_peers = context.peers.select_members(|peer| {
        peer.position.is_abstaining
            && (peer.position.epoch, peer.position.view) == (membership.epoch.number, view.view)
    });
    let abstainers =
        voters & if view.is_abstaining { abstaining_peers | own_member } else { abstaining_peers };
    abstainers.contains(membership.get_leader(view.view))
        || (!abstainers.is_empty() && (voters - abstainers).len() < membership.thresholds.quorum)
}

/// Returns the silence timeout without slack.
pub(super) fn get_silence_timeout(context: &Context) -> Duration {
    SILENCE_TIMEOUT.mul_f64(context.get_leader_heartbeat().div_duration_f64(MIN_LEADER_HEARTBEAT))
        + context.timing.get_host_delay()
}
