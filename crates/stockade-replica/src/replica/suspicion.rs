//! Decides whether to suspect the leader. Suspicion is retractable and affects only liveness.
//!
//! Rationale: the leader is judged by accumulated excess delay, because a mean hides the rare stalls that decide
//! p99. Its *turnaround*, from this replica's batch to the proposal that names it, is its own conduct, so others may
//! join that suspicion. The *commit latency* also depends on the voters, so it counts only toward a quorum.
//! Memory: one sample per unordered batch of the own main lane.

use std::{collections::VecDeque, fmt, time::Duration};

use stockade_consensus::get_soft_backlog_limit;
use stockade_gossip::TokenBucket;
use stockade_types::{Instant, LaneId, MAX_MEMBERS, MemberSet, Reason, ReplicaId};

use super::{
    Replica,
    proposing::{IDLE_BLOCK_INTERVAL, MAX_PIPELINE_DEPTH},
};
use crate::Role;

const SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
/// Processing time that is allowed in addition to the network delay and the block interval.
const TURNAROUND_SLACK: Duration = Duration::from_millis(8);
const LATENCY_SLACK: Duration = Duration::from_millis(45);
/// Accumulated excess at which the leader is suspected, and the excess that is forgiven per second.
const TURNAROUND_LIMIT: ExcessLimit =
    ExcessLimit { total: Duration::from_millis(300), per_second: Duration::from_millis(15) };
const LATENCY_LIMIT: ExcessLimit =
    ExcessLimit { total: Duration::from_millis(1_500), per_second: Duration::from_millis(40) };
/// A replica joins accusations, by `f + 1` members or within a dispute budget, that last this long.
const JOIN_DELAY: Duration = Duration::from_secs(2);
/// The first interval between two handovers that one member's dispute causes; it doubles with each use.
const DISPUTE_BACKOFF: Duration = Duration::from_secs(60);
/// The interval between handovers for disputes by fewer than `f + 1` members, over the whole group: if
/// this replica sees that the accuser's lane is overdue, and if it has only the accuser's word.
const CORROBORATED_DISPUTE_INTERVAL_MS: u64 = 90_000;
const DISPUTE_INTERVAL_MS: u64 = 300_000;
/// A leader that fails this soon after its predecessor fails for the same reason: collusion, or a slow group.
const REPEATED_FAILURE_INTERVAL: Duration = Duration::from_secs(30);
/// A leader that was replaced is skipped as a candidate for this long.
const AVOID_DURATION: Duration = Duration::from_secs(300);
const EXTRA_SLACK: Duration = Duration::from_millis(40);
const MAX_FAILED_LEADERS: u32 = 5;
/// A slow leader is reported only if its successor has led well for this long.
const SUCCESSOR_TRIAL: Duration = Duration::from_secs(3);
const CLOSING_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    Silent,
    Demoted,
    Draining,
    NoProgress,
    SlowTurnaround,
    SlowCommits,
    OmittedLane,
    UnclosedEpoch,
    Joined,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Silent => "the leader is silent or is not a voter",
            Self::Demoted => "the leader is demoted or has misbehaved",
            Self::Draining => "the leader is draining",
            Self::NoProgress => "no block was certified within the timeout",
            Self::SlowTurnaround => "the leader proposes this replica's batches late",
            Self::SlowCommits => "this replica's batches become final late",
            Self::OmittedLane => "the leader omits a lane that a quorum advertises",
            Self::UnclosedEpoch => "the leader does not close the epoch",
            Self::Joined => "other members persistently accuse the leader",
        })
    }
}

struct ExcessLimit {
    total: Duration,
    per_second: Duration,
}

/// The delays of one stage of the own main lane's batches.
#[derive(Debug, Default)]
struct ExcessMeter {
    /// Sequence and start time of each batch that has not completed the stage.
    samples: VecDeque<(u64, Instant)>,
    accumulated: Duration,
    updated_at: Instant,
}

impl ExcessMeter {
    /// Completes the batches up to `sequence`. Time beyond `allowed` accumulates; `None` excuses any delay.
    fn complete_samples(
        &mut self,
        now: Instant,
        sequence: u64,
        allowed: Option<Duration>,
        limit: &ExcessLimit,
    ) {
        self.accumulated =
            self.accumulated.saturating_sub(limit.per_second.mul_f64((now - self.updated_at).as_secs_f64()));
        self.updated_at = now;
        while let Some((_, started_at)) = self.samples.pop_front_if(|sample| sample.0 <= sequence) {
            let excess = allowed.map_or(Duration::ZERO, |allowed| (now - started_at).saturating_sub(allowed));
            self.accumulated = (self.accumulated + excess).min(limit.total + limit.per_second);
        }
        if allowed.is_none() {
            self.samples.iter_mut().for_each(|sample| sample.1 = now);
        }
    }

    fn is_exceeded(&self, now: Instant, allowed: Option<Duration>, limit: &ExcessLimit) -> bool {
        let excesses = self.samples.iter().map_while(|sample| (now - sample.1).checked_sub(allowed?));
        self.accumulated + excesses.sum::<Duration>() > limit.total
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Accuser {
    accusing_since: Option<Instant>,
    dispute_count: u32,
    next_dispute_at: Instant,
}

#[derive(Debug)]
pub(super) struct SuspicionState {
    pub cause: Option<Cause>,
    pub suspected_until: u64,
    pub probed_at: Instant,
    /// No suspicion is raised before this time, while the links of a starting group come up.
    pub grace_until: Instant,
    pub view_started_at: Instant,
    progress_at: Instant,
    /// Since when the replica has known of work that should lead to a certificate.
    waiting_since: Option<Instant>,
    closing_since: Option<Instant>,
    /// Views that ended recently. Timeouts grow with it, and each second of progress takes one off.
    failed_view_count: u32,
    failed_view_decay_at: Instant,
    /// Leaders that failed in short succession, and when that number next falls.
    failed_leader_count: u32,
    failed_leader_decay_at: Instant,
    /// The previous leader, if it was slow, and when it is reported provided that its successor is not.
    slow_leader: Option<(ReplicaId, Instant)>,
    /// Leaders that were replaced, oldest first, with the time; at most one per member.
    replaced_leaders: VecDeque<(ReplicaId, Instant)>,
    turnaround: ExcessMeter,
    latency: ExcessMeter,
    accusers: [Accuser; MAX_MEMBERS],
    dispute_budget: TokenBucket,
    joined_until: Instant,
    /// Whether the joined accusation rests on more than the word of `f` members.
    is_join_corroborated: bool,
}

impl Default for SuspicionState {
    fn default() -> Self {
        Self {
            cause: None,
            suspected_until: 0,
            probed_at: Instant::default(),
            grace_until: Instant::default(),
            view_started_at: Instant::default(),
            progress_at: Instant::default(),
            waiting_since: None,
            closing_since: None,
            failed_view_count: 0,
            failed_view_decay_at: Instant::default(),
            failed_leader_count: 0,
            failed_leader_decay_at: Instant::default(),
            slow_leader: None,
            replaced_leaders: VecDeque::new(),
            turnaround: ExcessMeter::default(),
            latency: ExcessMeter::default(),
            accusers: [Accuser::default(); MAX_MEMBERS],
            dispute_budget: TokenBucket::new(1_000, DISPUTE_INTERVAL_MS),
            joined_until: Instant::default(),
            is_join_corroborated: false,
        }
    }
}

impl SuspicionState {
    pub fn is_accusing(&self) -> bool {
        self.cause.is_some_and(|cause| !matches!(cause, Cause::SlowCommits | Cause::Joined))
    }

    /// A second failed leader suggests that the group is slow, not its leader, so each one quadruples this slack.
    pub fn get_extra_slack(&self) -> Duration {
        self.failed_leader_count
            .checked_sub(2)
            .map_or(Duration::ZERO, |level| EXTRA_SLACK * (1 << (2 * level)))
    }

    pub fn start_view(&mut self, now: Instant) {
        (self.cause, self.suspected_until, self.joined_until) = (None, 0, now);
        (self.progress_at, self.waiting_since, self.closing_since) = (now, Some(now), None);
        (self.turnaround, self.latency) = Default::default();
        self.view_started_at = now;
        self.accusers.iter_mut().for_each(|accuser| accuser.accusing_since = None);
        self.failed_view_decay_at = now + Duration::from_secs(1);
    }

    pub fn record_progress(&mut self, now: Instant) {
        (self.progress_at, self.waiting_since) = (now, None);
        if now >= self.failed_view_decay_at {
            self.failed_view_count = self.failed_view_count.saturating_sub(1);
            self.failed_view_decay_at = now + Duration::from_secs(1);
        }
    }
}

impl Replica {
    pub(super) fn start_leader_measurement(&mut self, sequence: u64) {
        // A batch that was sent before the view started waits for the view change, which is not the leader's delay.
        if self.pipeline.blocks.back().is_some_and(|block| block.proposal.view == self.voter.get_view())
            || self.suspicion.waiting_since.is_none()
        {
            self.suspicion.turnaround.samples.push_back((sequence, self.now.instant));
            self.suspicion.latency.samples.push_back((sequence, self.now.instant));
        }
    }

    fn is_at_capacity(&self) -> bool {
        self.pipeline.end.backlog_bytes > get_soft_backlog_limit(&self.membership.epoch.parameters) / 2
    }

    fn is_pipeline_full(&self) -> bool {
        let max_age = self.get_block_interval() * (MAX_PIPELINE_DEPTH as u32 * 3 / 4);
        self.pipeline.blocks.front().is_some_and(|block| self.now.instant - block.added_at > max_age)
    }

    /// Returns whether the rules let the leader delay a lane that it holds.
    pub(super) fn is_ordering_congested(&self) -> bool {
        self.is_at_capacity()
            || self.is_pipeline_full()
            || self.governance.get_pending_epoch().is_some()
            || self.voter.get_anchor(self.get_final_block()).is_none()
    }

    /// Returns the allowed turnaround and commit latency, or `None` while the own lane has to wait by the rules.
    fn get_allowed_delays(&self) -> Option<(Duration, Duration)> {
        let (parameters, lane) = (&self.membership.epoch.parameters, LaneId::main_of(self.id));
        let interval = Duration::from_millis(parameters.block_interval_ms);
        let fair_bytes = parameters.capacity_bytes_per_s / self.membership.thresholds.member_count as u64 / 4;
        let is_heavy = self.get_unordered_bytes(lane)
            > if self.is_at_capacity() { fair_bytes } else { parameters.lane_window_bytes / 4 };
        if is_heavy
            || self.is_pipeline_full()
            || self.pipeline.end.is_closed
            || self.lane_watch.is_certified_lane(self.now.instant, lane)
            || self.is_lagging()
        {
            return None;
        }
        let extra_slack = self.suspicion.get_extra_slack();
        let leader_round_trip = if self.get_leader() == self.id {
            self.timing.round_trip
        } else {
            self.get_peer(self.get_leader()).round_trip
        };
        // On lossy links, and for a dispersed lane, the leader delays the batches of nearby owners.
        let nearby_delay = match self.get_peer(self.get_leader()).is_lossy(self.now.instant)
            || self.get_leader() == self.id
            || self.is_dispersed_lane(lane)
        {
            true => self.timing.round_trip.saturating_sub(leader_round_trip) / 2,
            false => Duration::ZERO,
        };
        // The leader sees its blocks a one-way delay earlier, so it stretches its interval more.
        let stretch = (self.get_paced_interval() - interval) * 3;
        let turnaround = leader_round_trip
            + nearby_delay
            + interval
            + stretch
            + TURNAROUND_SLACK
            + extra_slack
            + 2 * self.timing.noise;
        let latency =
            2 * self.timing.round_trip + interval + LATENCY_SLACK + 2 * extra_slack + 4 * self.timing.noise;
        Some((turnaround, latency))
    }

    pub(super) fn measure_turnaround(&mut self) {
        let sequence = self.pipeline.end.lane_tips[LaneId::main_of(self.id).to_index()].sequence;
        let allowed = self.get_allowed_delays().map(|delays| delays.0);
        self.suspicion.turnaround.complete_samples(self.now.instant, sequence, allowed, &TURNAROUND_LIMIT);
    }

    pub(super) fn measure_commit_latency(&mut self) {
        let sequence = self.get_lane(LaneId::main_of(self.id)).get_final_tip().sequence;
        let allowed = self.get_allowed_delays().map(|delays| delays.1);
        self.suspicion.latency.complete_samples(self.now.instant, sequence, allowed, &LATENCY_LIMIT);
    }

    pub(super) fn record_view_end(&mut self, leader: ReplicaId) {
        self.suspicion.failed_view_count += 1;
        self.suspicion.replaced_leaders.retain(|entry| entry.0 != leader);
        self.suspicion.replaced_leaders.push_back((leader, self.now.instant));
        let (now, peer) = (self.now.instant, self.get_peer(leader));
        let is_slow = leader != self.id
            && peer.is_responsive(now)
            && matches!(self.suspicion.cause, Some(Cause::SlowTurnaround | Cause::OmittedLane));
        let has_failed = (leader == self.id || peer.link.is_some())
            && !self.is_member_draining(leader)
            && !self.is_unfit_to_lead(leader);
        let state = &mut self.suspicion;
        state.slow_leader = is_slow.then_some((leader, now + SUCCESSOR_TRIAL));
        if has_failed {
            state.failed_leader_count = (state.failed_leader_count + 1).min(MAX_FAILED_LEADERS);
            state.failed_leader_decay_at = now + REPEATED_FAILURE_INTERVAL;
        }
    }

    fn review_replaced_leaders(&mut self) {
        let (now, state) = (self.now.instant, &mut self.suspicion);
        state.replaced_leaders.retain(|entry| now - entry.1 < AVOID_DURATION);
        if now >= state.failed_leader_decay_at {
            state.failed_leader_count = state.failed_leader_count.saturating_sub(1);
            state.failed_leader_decay_at = now + REPEATED_FAILURE_INTERVAL;
        }
        if let Some((leader, _)) = state.slow_leader.take_if(|(_, due_at)| now >= *due_at)
            && state.get_extra_slack().is_zero()
            && state.turnaround.accumulated < TURNAROUND_LIMIT.total / 4
            && state.cause.is_none()
        {
            self.report_member(leader, Reason::SlowLeading);
        }
    }

    pub(super) fn watch_leader(&mut self) {
        let now = self.now.instant;
        self.review_replaced_leaders();
        let responsive_count = self.select_members(|peer| peer.is_responsive(now)).len() + 1;
        let can_judge = self.role == Role::Voter
            && now >= self.suspicion.grace_until
            && responsive_count >= self.membership.thresholds.quorum
            && !self.is_lagging();
        let cause = if can_judge {
            self.find_own_cause().or_else(|| self.should_join_accusers().then_some(Cause::Joined))
        } else {
            // The replica is itself cut off or behind, so what it measured says nothing about the leader.
            let state = &mut self.suspicion;
            (state.progress_at, state.waiting_since, state.turnaround, state.latency) =
                (now, None, Default::default(), Default::default());
            None
        };
        let suspected_until = cause.map_or(0, |cause| self.find_next_candidate_view(cause));
        if std::mem::replace(&mut self.suspicion.cause, cause) != cause {
            tracing::debug!(view = self.voter.get_view(), ?cause, "suspicion changed");
        }
        if std::mem::replace(&mut self.suspicion.suspected_until, suspected_until) != suspected_until {
            self.views.has_news = true;
            self.outbox.mark_urgent();
        }
    }

    /// Grows a timeout with the views that ended recently, slowly enough that `f` hostile leaders in a row are cheap.
    pub(super) fn scale_timeout(&self, timeout: Duration) -> Duration {
        let views_per_doubling = (self.membership.thresholds.one_honest as u32 / 2).max(2);
        let scaled = (timeout + 2 * self.timing.noise)
            * (1 << (self.suspicion.failed_view_count / views_per_doubling).min(6));
        (scaled + self.suspicion.get_extra_slack()).min(MAX_TIMEOUT).max(timeout)
    }

    fn is_unfit_to_lead(&self, member: ReplicaId) -> bool {
        (self.governance.get_demoted() | self.governance.get_disconnected() | self.complaints.convicted)
            .contains(member)
            || self.get_peer(member).is_hostile
    }

    fn find_own_cause(&mut self) -> Option<Cause> {
        let (now, leader, round_trip) = (self.now.instant, self.get_leader(), self.timing.round_trip);
        let own_lane = LaneId::main_of(self.id);
        if !self.pipeline.blocks.is_empty() || self.get_unordered_bytes(own_lane) > 0 {
            self.suspicion.waiting_since.get_or_insert(now);
        }
        let has_pending_epoch = self.governance.get_pending_epoch().is_some();
        self.suspicion.closing_since =
            self.suspicion.closing_since.or(Some(now)).filter(|_| has_pending_epoch);
        let (state, peer) = (&self.suspicion, self.get_peer(leader));
        let progress_timeout = self.scale_timeout(PROGRESS_TIMEOUT + 4 * round_trip);
        let allowed = self.get_allowed_delays();
        let is_heard = peer.is_heard_within(now, self.scale_timeout(SILENCE_TIMEOUT + round_trip / 4));
        let is_in_earlier_epoch = peer.position.epoch < self.membership.epoch.number;
        if leader != self.id && !(is_heard && (peer.position.is_voter || is_in_earlier_epoch)) {
            Some(Cause::Silent)
        } else if self.is_unfit_to_lead(leader) {
            Some(Cause::Demoted)
        } else if self.find_handover_view().is_some() {
            Some(Cause::Draining)
        } else if state.turnaround.is_exceeded(now, allowed.map(|delays| delays.0), &TURNAROUND_LIMIT) {
            Some(Cause::SlowTurnaround)
        } else if now
            > state.waiting_since.unwrap_or(state.progress_at + IDLE_BLOCK_INTERVAL) + progress_timeout
        {
            Some(Cause::NoProgress)
        } else if self.lane_watch.is_any_lane_omitted {
            Some(Cause::OmittedLane)
        } else if state.closing_since.is_some_and(|since| now - since > CLOSING_TIMEOUT + progress_timeout) {
            Some(Cause::UnclosedEpoch)
        } else {
            state
                .latency
                .is_exceeded(now, allowed.map(|delays| delays.1), &LATENCY_LIMIT)
                .then_some(Cause::SlowCommits)
        }
    }

    /// A leader that harms at most `f` members draws no quorum, so persistent accusations are honored within budgets.
    fn should_join_accusers(&mut self) -> bool {
        let (now, position) = (self.now.instant, self.get_position());
        let accusing = self.select_members(|peer| {
            peer.is_responsive(now)
                && peer.position.is_accusing
                && peer.position.epoch == position.epoch
                && peer.position.suspected_until > position.view
        });
        let state = &mut self.suspicion;
        let mut persistent = MemberSet::EMPTY;
        for member in self.membership.members.iter() {
            let accuser = &mut state.accusers[member.to_index()];
            accuser.accusing_since =
                accuser.accusing_since.or(Some(now)).filter(|_| accusing.contains(member));
            let is_corroborated = self.lane_watch.overdue_lanes.contains(member);
            if accuser.accusing_since.is_some_and(|since| is_corroborated || now - since >= JOIN_DELAY) {
                persistent.insert(member);
            }
        }
        if now < state.joined_until {
            return true;
        }
        let has_budget =
            persistent.iter().any(|member| now >= state.accusers[member.to_index()].next_dispute_at);
        let is_overdue = !(persistent & self.lane_watch.overdue_lanes).is_empty();
        let cost_ms = if is_overdue { CORROBORATED_DISPUTE_INTERVAL_MS } else { DISPUTE_INTERVAL_MS };
        let is_honored = has_budget
            && (persistent.len() >= self.membership.thresholds.one_honest
                || state.dispute_budget.try_consume(now, cost_ms));
        if is_honored {
            state.joined_until = now + JOIN_DELAY;
            state.is_join_corroborated =
                persistent.len() >= self.membership.thresholds.one_honest || is_overdue;
            for member in
                persistent.iter().filter(|_| persistent.len() < self.membership.thresholds.one_honest)
            {
                let accuser = &mut state.accusers[member.to_index()];
                accuser.next_dispute_at = now + DISPUTE_BACKOFF * (1 << accuser.dispute_count.min(6));
                accuser.dispute_count += 1;
            }
        }
        is_honored || persistent.len() >= self.membership.thresholds.one_honest
    }

    /// Returns the next view whose leader is caught up, votes in time, and is not known to be slow or hostile.
    ///
    /// Neighbors in the leader order tend to share an operator or a site. Unless the leader has shut down or is
    /// merely disputed, the search therefore starts `f` entries later, beyond any run of colluders.
    fn find_next_candidate_view(&self, cause: Cause) -> u64 {
        let (now, view) = (self.now.instant, self.voter.get_view());
        let (state, leader, thresholds) = (&self.suspicion, self.get_leader(), self.membership.thresholds);
        let is_failure = match cause {
            Cause::Silent => {
                (self.get_peer(leader).link.is_some() && self.get_peer(leader).position.is_voter)
                    || self.is_unfit_to_lead(leader)
                    || state
                        .replaced_leaders
                        .back()
                        .is_some_and(|entry| now - entry.1 < REPEATED_FAILURE_INTERVAL)
            }
            Cause::Joined => state.is_join_corroborated,
            _ => true,
        };
        let first_view = view + if is_failure { thresholds.max_faulty as u64 } else { 1 };
        let views = first_view..first_view + self.membership.epoch.leader_order.len() as u64;
        self.find_handover_view().or_else(|| self.find_candidate_view(views)).unwrap_or(view + 1)
    }

    pub(super) fn find_candidate_view(&self, mut views: impl Iterator<Item = u64>) -> Option<u64> {
        let (state, leader, thresholds) = (&self.suspicion, self.get_leader(), self.membership.thresholds);
        let height = self.ledger.get_head().height;
        let replaced = state.replaced_leaders.iter().rev().take(thresholds.max_faulty);
        let avoided: MemberSet = replaced.map(|entry| entry.0).chain([leader]).collect();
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
