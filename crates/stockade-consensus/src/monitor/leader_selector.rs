//! Remembers how leaders ended, and derives from that the next candidate and the slack that it gets.
//!
//! Invariants:
//! - `f` leaders that fail in a row earn their successor no slack beyond what the members measure of their own hosts
//!   and links, because all of them may be colluders.
//! - After a run of short views no connected member is skipped. One honest leave vote lets colluders name any view up
//!   to its target, so while honest members skip candidates, the colluders can keep every honest one from leading.
//!   Only sustained service ends such a run.
//! - The slack grows only after a timeout has expired at this replica, and shrinks to what the next leader uses.
//!
//! Memory: one entry per member.

use std::{collections::VecDeque, time::Duration};

use stockade_types::{Instant, MemberSet, ReplicaId};

use crate::{Context, Orderer, select_largest, timing::get_max_leader_round_trip, tuning::*};

/// Why a leader is replaced, as far as that decides its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Departure {
    ShutDown,
    Failed,
}

#[derive(Debug, Default)]
pub(super) struct LeaderSelector {
    /// Views that have ended since one last served for [`FAILURE_MEMORY`].
    short_view_count: usize,
    /// For how long the current view has certified blocks without a suspicion.
    served_duration: Duration,
    /// The leaders that last raised `failed_leader_count`, newest first; at most `f`.
    counted_leaders: VecDeque<ReplicaId>,
    /// The most slack that the current view has used since the last decay. `None` until it makes progress.
    used_slack: Option<Duration>,
    /// Leaders that failed in short succession, and when that number next falls.
    failed_leader_count: u32,
    failed_leader_decay_at: Instant,
    /// Leaders that were replaced, oldest first, with the time; at most one per member.
    replaced_leaders: VecDeque<(ReplicaId, Instant)>,
}

impl LeaderSelector {
    /// Failed leaders suggest that the group itself is slow. `f + 1` of them include an honest one, which proves it.
    pub fn get_slack(&self, context: &Context) -> Duration {
        let proved_slack = get_proved_slack(context, self.failed_leader_count);
        let measured_slack = context.timing.get_host_delay() * self.failed_leader_count.saturating_sub(1);
        (measured_slack + proved_slack).min(MAX_TIMEOUT)
    }

    pub fn has_recent_predecessor(&self, now: Instant) -> bool {
        self.replaced_leaders.back().is_some_and(|entry| now - entry.1 < FAILURE_MEMORY)
    }

    /// Returns whether the leader counts as failed, which lengthens the timeouts.
    pub fn record_replaced_leader(
        &mut self,
        context: &Context,
        leader: ReplicaId,
        has_timed_out: bool,
    ) -> bool {
        let (now, max_faulty) = (context.now.instant, context.membership.thresholds.max_faulty);
        // Colluders that take turns count once each. A short leader order may have no other honest entry to wait for.
        let distinct_count = max_faulty.min(count_fit_entries(context).saturating_sub(max_faulty + 1));
        self.counted_leaders.truncate(distinct_count.min(self.failed_leader_count as usize));
        let has_failed = has_timed_out && !self.counted_leaders.contains(&leader);
        (self.served_duration, self.used_slack) = Default::default();
        self.replaced_leaders.retain(|entry| entry.0 != leader);
        self.replaced_leaders.push_back((leader, now));
        self.short_view_count += 1;
        if has_failed {
            self.counted_leaders.push_front(leader);
            self.failed_leader_count += 1;
            self.failed_leader_decay_at = now + FAILURE_MEMORY;
        }
        has_failed
    }

    pub fn record_service(&mut self, duration: Duration) {
        self.served_duration += duration;
    }

    pub fn record_used_slack(&mut self, used_slack: Duration) {
        self.used_slack = self.used_slack.max(Some(used_slack));
    }

    fn follows_plain_order(&self, context: &Context) -> bool {
        self.short_view_count > context.membership.thresholds.one_honest
    }

    /// Returns the members that must not lead. A demotion ends by block time, so it must not exclude the last honest entry.
    pub fn select_ineligible_members(&self, context: &Context) -> MemberSet {
        let needs_demoted = self.follows_plain_order(context)
            && count_fit_entries(context) <= context.membership.thresholds.max_faulty;
        if needs_demoted {
            context.ineligible_members - context.demoted_members
        } else {
            context.ineligible_members
        }
    }

    pub fn expire_entries(&mut self, context: &Context) {
        let now = context.now.instant;
        self.replaced_leaders.retain(|entry| now - entry.1 < AVOID_DURATION);
        // With proved slack, a leader that serves badly is not suspected.
        if self.served_duration >= FAILURE_MEMORY
            && get_proved_slack(context, self.failed_leader_count).is_zero()
        {
            self.short_view_count = 0;
        }
        if now >= self.failed_leader_decay_at {
            // The slack at least halves. A count that does not exceed `f` has proved nothing, and adds only measured delays.
            let count = self.failed_leader_count;
            let is_proved = count as usize > context.membership.thresholds.max_faulty;
            self.failed_leader_count = if is_proved { count - 1 } else { count / 2 };
            let is_sufficient = |&count: &u32| {
                self.used_slack.is_some_and(|used| get_proved_slack(context, count) >= 2 * used)
            };
            let mut lower_counts = context.membership.thresholds.max_faulty as u32..self.failed_leader_count;
            self.failed_leader_count = lower_counts.find(is_sufficient).unwrap_or(self.failed_leader_count);
            self.used_slack = None;
            self.failed_leader_decay_at = now + FAILURE_MEMORY;
        }
    }

    pub fn reset_member(&mut self, member: ReplicaId) {
        self.replaced_leaders.retain(|entry| entry.0 != member);
    }

    /// Returns the next view whose leader is caught up, votes in time, is not distant, and is not known to be slow or hostile.
    ///
    /// After a shutdown that is the best such entry of the leader order. Neighbors in the order tend to share an
    /// operator or a site, so after a failure the search starts `f` entries later, beyond any run of colluders.
    pub fn find_next_view(&self, context: &Context, orderer: &Orderer, departure: Departure) -> u64 {
        let (view, membership) = (orderer.get_view(), context.membership);
        let (max_faulty, order_length) =
            (membership.thresholds.max_faulty, membership.epoch.leader_order.len() as u64);
        let find_view = |first_index: u64, candidates: MemberSet| {
            let views = (first_index..first_index + order_length)
                .map(|index| find_view_of(view, index, order_length));
            views.into_iter().find(|&view| candidates.contains(membership.get_leader(view)))
        };
        let next_view = if self.follows_plain_order(context) {
            // Colluders cannot make these conditions false for an honest member.
            find_view(
                view % order_length + 1,
                select_undrained_voters(context) - self.select_ineligible_members(context),
            )
        } else if let Some(handover_view) = self.find_handover_view(context, orderer) {
            Some(handover_view)
        } else if departure == Departure::ShutDown {
            find_view(0, self.select_candidates(context, orderer))
        } else {
            find_view(view % order_length + max_faulty as u64, self.select_candidates(context, orderer))
        };
        next_view.unwrap_or(view + 1)
    }

    /// Returns the view of a draining leader's successor. Without a candidate, the draining leader keeps leading.
    ///
    /// The search starts `f` entries *earlier* in the leader order and goes backward. That is beyond any run of
    /// colluders, and a rolling restart in the order's direction causes at most two handovers.
    pub fn find_handover_view(&self, context: &Context, orderer: &Orderer) -> Option<u64> {
        let (view, membership) = (orderer.get_view(), context.membership);
        context.is_member_draining(membership.get_leader(view)).then_some(())?;
        let (order_length, max_faulty) =
            (membership.epoch.leader_order.len() as u64, membership.thresholds.max_faulty as u64);
        let find_view = |candidates: MemberSet| {
            let mut views =
                (0..order_length).map(|index| view + (2 * order_length - max_faulty - index) % order_length);
            views.find(|&view| candidates.contains(membership.get_leader(view)))
        };
        // A short leader order may hold only members that led recently, or are distant.
        find_view(self.select_candidates(context, orderer))
            .or_else(|| find_view(select_timely_members(context, orderer)))
    }

    fn select_candidates(&self, context: &Context, orderer: &Orderer) -> MemberSet {
        let replaced = self.replaced_leaders.iter().rev().take(context.membership.thresholds.max_faulty);
        let candidates = select_timely_members(context, orderer) - replaced.map(|entry| entry.0).collect();
        Some(candidates - select_distant_members(context))
            .filter(|near| !near.is_empty())
            .unwrap_or(candidates)
    }
}

/// Returns the first view above `view` that the entry at `index` of the leader order leads.
fn find_view_of(view: u64, index: u64, order_length: u64) -> u64 {
    view + 1 + (index + order_length - (view + 1) % order_length) % order_length
}

fn get_proved_slack(context: &Context, failed_leader_count: u32) -> Duration {
    let proved_count = failed_leader_count.saturating_sub(context.membership.thresholds.max_faulty as u32);
    BASE_SLACK.saturating_mul(2u32.saturating_pow(proved_count) - 1)
}

fn count_fit_entries(context: &Context) -> usize {
    context
        .membership
        .epoch
        .leader_order
        .iter()
        .filter(|&&entry| !context.ineligible_members.contains(entry))
        .count()
}

fn select_available_members(context: &Context) -> MemberSet {
    select_undrained_voters(context) - context.ineligible_members
}

/// Returns the responsive voters that are not draining.
fn select_undrained_voters(context: &Context) -> MemberSet {
    let voters = context
        .peers
        .select_members(|peer| peer.is_responsive(context.now.instant) && peer.position.is_voter);
    voters.with(context.id).iter().filter(|&member| !context.is_member_draining(member)).collect()
}

/// Returns the members that state a longer round trip to their quorum than a leader is allowed. The reference is the
/// median, which colluders cannot move beyond an honest member's value.
fn select_distant_members(context: &Context) -> MemberSet {
    let members = select_available_members(context);
    let get_round_trip = |member: ReplicaId| {
        let position =
            if member == context.id { context.timing.to_position() } else { context.peers[member].position };
        Duration::from_millis(position.quorum_round_trip_ms.into())
    };
    let median = select_largest(members.iter().map(get_round_trip), members.len().div_ceil(2));
    let limit = get_max_leader_round_trip(median.unwrap_or_default()) + ARRIVAL_MARGIN;
    members.iter().filter(|&member| get_round_trip(member) > limit).collect()
}

/// Returns the available members, except the leader, whose votes arrive in time to matter.
fn select_timely_members(context: &Context, orderer: &Orderer) -> MemberSet {
    let delay = 2 * context.timing.round_trip + 2 * context.timing.get_host_delay() + INITIAL_ROUND_TRIP;
    let min_height = orderer
        .get_final_height()
        .saturating_sub(delay.div_duration_f64(context.get_block_interval()) as u64 + 1);
    let timely = context.peers.select_members(|peer| peer.get_voted_height() >= min_height).with(context.id);
    (timely & select_available_members(context)).without(orderer.get_leader(context.membership))
}
