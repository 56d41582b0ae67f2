//! Remembers how leaders ended, and derives from that the next candidate and the slack that it gets.
//!
//! Invariant: `f` leaders that fail in a row earn their successor no slack beyond what the members measure of their
//! own hosts and links, because all of them may be colluders.
//! Invariant: after a run of short views no connected member is skipped. One honest leave vote lets colluders name any
//! view up to its target, so while honest members skip candidates, the colluders can keep every honest one from leading.
//! Memory: one entry per member.

use std::{collections::VecDeque, time::Duration};

use stockade_types::{Instant, MemberSet, Reason, ReplicaId};

use super::{Replica, suspicion::Cause};

/// A leader that fails this soon after its predecessor fails for the same reason: collusion, or a slow group.
const REPEATED_FAILURE_INTERVAL: Duration = Duration::from_secs(30);
/// A leader that was replaced is skipped as a candidate for this long.
const AVOID_DURATION: Duration = Duration::from_secs(300);
/// The slack at level 1. Each further level quadruples it.
const BASE_SLACK: Duration = Duration::from_millis(40);
const MAX_SLACK_LEVEL: usize = 4;
/// Measured delays justify a slack of this multiple of them, less [`BASE_SLACK`].
const SLACK_PER_MEASURED_DELAY: u32 = 8;
/// A slow leader is reported only if its successor has led well for this long.
const SUCCESSOR_TRIAL: Duration = Duration::from_secs(3);
/// Exceeds every timeout, so a view that lasts this long has ordered messages.
const STABLE_VIEW_DURATION: Duration = Duration::from_secs(12);
/// Short views in a row, beyond those of `f` colluders, after which no connected member is skipped.
const EXTRA_SHORT_VIEW_COUNT: usize = 3;

#[derive(Debug, Default)]
pub(super) struct Succession {
    /// Views in a row that ended within [`STABLE_VIEW_DURATION`] of the previous one, and when that number is reset.
    short_view_count: usize,
    stable_at: Instant,
    /// Leaders that failed in short succession, and when that number next falls.
    failed_leader_count: usize,
    failed_leader_decay_at: Instant,
    /// The previous leader, if it was slow, and when it is reported provided that its successor is not.
    slow_leader: Option<(ReplicaId, Instant)>,
    /// Leaders that were replaced, oldest first, with the time; at most one per member.
    replaced_leaders: VecDeque<(ReplicaId, Instant)>,
    /// Whether at most `f` members had a cause of their own against the newest of `replaced_leaders`.
    is_predecessor_disputed: bool,
    /// After a leader was replaced for an omission, every lane has the longest omission timeout until then.
    pub omissions_excused_until: Instant,
}

fn get_slack(level: usize) -> Duration {
    level.min(MAX_SLACK_LEVEL).checked_sub(1).map_or(Duration::ZERO, |power| BASE_SLACK * (1 << (2 * power)))
}

impl Replica {
    /// Failed leaders suggest that the group itself is slow. `f + 1` of them include an honest one, which proves it.
    pub(super) fn get_extra_slack(&self) -> Duration {
        let count = self.succession.failed_leader_count;
        let measured = (self.timing.noise + self.timing.queue_delay) * SLACK_PER_MEASURED_DELAY;
        get_slack(count.saturating_sub(1))
            .min(measured.saturating_sub(BASE_SLACK))
            .max(get_slack(count.saturating_sub(self.membership.thresholds.max_faulty)))
    }

    /// Records that `leader` was replaced, before the suspicion of its view is reset.
    pub(super) fn record_view_end(&mut self, leader: ReplicaId, view: u64) {
        let (now, peer) = (self.now.instant, self.get_peer(leader));
        let is_slow = leader != self.id
            && peer.is_responsive(now)
            && matches!(self.suspicion.cause, Some(Cause::SlowTurnaround | Cause::OmittedLane));
        let has_failed = (leader == self.id || peer.link.is_some())
            && !self.is_member_draining(leader)
            && !self.is_unfit_to_lead(leader);
        let is_disputed = has_failed && self.is_merely_disputed(view);
        self.suspicion.failed_view_count += 1;
        if is_slow {
            // The margin that it caused would delay the batches for a minute.
            self.own_lanes.cadence = Default::default();
        }
        let state = &mut self.succession;
        state.replaced_leaders.retain(|entry| entry.0 != leader);
        state.replaced_leaders.push_back((leader, now));
        state.is_predecessor_disputed = is_disputed;
        if self.suspicion.omitted_at.is_some_and(|omitted_at| now - omitted_at < SUCCESSOR_TRIAL) {
            state.omissions_excused_until = now + AVOID_DURATION;
        }
        (state.short_view_count, state.stable_at) = (state.short_view_count + 1, now + STABLE_VIEW_DURATION);
        state.slow_leader = is_slow.then_some((leader, now + SUCCESSOR_TRIAL));
        if has_failed {
            let max_count = self.membership.thresholds.max_faulty + MAX_SLACK_LEVEL;
            state.failed_leader_count = (state.failed_leader_count + 1).min(max_count);
            state.failed_leader_decay_at = now + REPEATED_FAILURE_INTERVAL;
        }
    }

    pub(super) fn review_replaced_leaders(&mut self) {
        let (now, state) = (self.now.instant, &mut self.succession);
        state.replaced_leaders.retain(|entry| now - entry.1 < AVOID_DURATION);
        if now >= state.stable_at {
            state.short_view_count = 0;
        }
        if now >= state.failed_leader_decay_at {
            // A count that does not exceed `f` has proved nothing, so it need not outlast the highest level.
            let count = state.failed_leader_count;
            let is_proved = count > self.membership.thresholds.max_faulty;
            state.failed_leader_count =
                if is_proved { count - 1 } else { count.saturating_sub(1).min(MAX_SLACK_LEVEL) };
            state.failed_leader_decay_at = now + REPEATED_FAILURE_INTERVAL;
        }
        if let Some((leader, _)) = state.slow_leader.take_if(|(_, due_at)| now >= *due_at)
            && state.failed_leader_count < 2
            && self.leader_delay.is_turnaround_prompt()
            && self.suspicion.cause.is_none()
        {
            self.report_member(leader, Reason::SlowLeading);
        }
    }

    pub(super) fn is_unfit_to_lead(&self, member: ReplicaId) -> bool {
        (self.governance.get_demoted() | self.governance.get_disconnected() | self.complaints.convicted)
            .contains(member)
            || self.get_peer(member).is_hostile
    }

    /// Returns the next view whose leader is caught up, votes in time, and is not known to be slow or hostile.
    ///
    /// Neighbors in the leader order tend to share an operator or a site. Unless the leader has shut down or is
    /// merely disputed, the search therefore starts `f` entries later, beyond any run of colluders. If the successor
    /// of a disputed leader fails, that leader returns, so a false dispute gives the colluders only one turn.
    pub(super) fn find_next_candidate_view(&self, cause: Cause) -> u64 {
        let (now, view) = (self.now.instant, self.voter.get_view());
        if self.succession.short_view_count >= self.membership.thresholds.max_faulty + EXTRA_SHORT_VIEW_COUNT
        {
            return self.find_next_connected_view();
        }
        let (predecessor, leader) = (self.succession.replaced_leaders.back(), self.get_leader());
        let is_failure = match cause {
            Cause::Quiet | Cause::Silent => {
                (self.get_peer(leader).link.is_some() && self.get_peer(leader).position.is_voter)
                    || self.is_unfit_to_lead(leader)
                    || predecessor.is_some_and(|entry| now - entry.1 < REPEATED_FAILURE_INTERVAL)
            }
            Cause::Joined => self.suspicion.is_join_corroborated,
            _ => true,
        };
        let first_view = view + if is_failure { self.membership.thresholds.max_faulty as u64 } else { 1 };
        let views = first_view..first_view + self.membership.epoch.leader_order.len() as u64;
        let disputed = predecessor.filter(|_| is_failure && self.succession.is_predecessor_disputed);
        let find_return_view = || {
            let others = self.membership.members.without(disputed?.0);
            self.find_view_without(others.with(leader), views.clone())
        };
        (self.find_handover_view().or_else(find_return_view))
            .or_else(|| self.find_candidate_view(views))
            .unwrap_or(view + 1)
    }

    /// Uses only conditions that colluders cannot make false for an honest member.
    fn find_next_connected_view(&self) -> u64 {
        let (now, first_view) = (self.now.instant, self.voter.get_view() + 1);
        let voters =
            self.select_members(|peer| peer.is_responsive(now) && peer.position.is_voter).with(self.id);
        let mut views = first_view..first_view + self.membership.epoch.leader_order.len() as u64;
        let is_available = |member| {
            voters.contains(member) && !self.is_unfit_to_lead(member) && !self.is_member_draining(member)
        };
        views.find(|&view| is_available(self.membership.get_leader(view))).unwrap_or(first_view)
    }

    pub(super) fn find_candidate_view(&self, views: impl Iterator<Item = u64>) -> Option<u64> {
        let replaced =
            self.succession.replaced_leaders.iter().rev().take(self.membership.thresholds.max_faulty);
        self.find_view_without(replaced.map(|entry| entry.0).chain([self.get_leader()]).collect(), views)
    }

    fn find_view_without(&self, avoided: MemberSet, mut views: impl Iterator<Item = u64>) -> Option<u64> {
        let height = self.ledger.get_head().height;
        let timely_voters = self.get_timely_voters();
        let is_candidate = |member: ReplicaId| {
            let position = self.get_peer(member).position;
            let is_available = timely_voters.contains(member)
                && position.is_voter
                && position.height.saturating_add(64) >= height;
            (member == self.id || is_available) && !self.is_unfit_to_lead(member) && !avoided.contains(member)
        };
        views.find(|&view| {
            let member = self.membership.get_leader(view);
            is_candidate(member) && !self.is_member_draining(member)
        })
    }
}
