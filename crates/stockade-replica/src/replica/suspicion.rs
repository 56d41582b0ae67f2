//! Decides whether to suspect the leader. Suspicion is retractable and affects only liveness.
//!
//! Rationale: a cause that is the leader's own conduct is an *accusation*, which other members may join. Slow commits
//! also depend on the voters, so only a member that cannot measure them itself joins that suspicion.
//! Memory: one entry per member.

use std::{fmt, time::Duration};

use stockade_gossip::TokenBucket;
use stockade_types::{Instant, LaneId, MAX_MEMBERS, MemberSet};

use super::{Replica, proposing::IDLE_BLOCK_INTERVAL};
use crate::{Role, wire::SuspicionKind};

const SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
/// An early suspicion precedes the silence timeout by a one-way delay, but by no more than this.
const MAX_EARLY_LEAD: Duration = Duration::from_millis(60);
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
/// A replica joins accusations, by `f + 1` members or within a dispute budget, that last this long.
const JOIN_DELAY: Duration = Duration::from_secs(2);
/// The first interval between two handovers that one member's dispute causes; it doubles with each use.
const DISPUTE_BACKOFF: Duration = Duration::from_secs(60);
/// The interval between handovers for disputes by fewer than `f + 1` members, over the whole group: if
/// this replica sees that the accuser's lane is overdue, and if it has only the accuser's word.
const CORROBORATED_DISPUTE_INTERVAL_MS: u64 = 90_000;
const DISPUTE_INTERVAL_MS: u64 = 300_000;
const CLOSING_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    Quiet,
    Silent,
    Demoted,
    Draining,
    NoProgress,
    SlowTurnaround,
    SlowCommits,
    OmittedLane,
    UnclosedEpoch,
    StaleTimestamp,
    Joined,
    Abstained,
}

impl Cause {
    fn get_kind(self) -> SuspicionKind {
        match self {
            Self::Quiet => SuspicionKind::Early,
            Self::Joined | Self::Abstained => SuspicionKind::Indirect,
            Self::SlowCommits => SuspicionKind::SlowCommits,
            _ => SuspicionKind::Accusation,
        }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Quiet => "the leader's silence is close to the timeout",
            Self::Silent => "the leader is silent or is not a voter",
            Self::Demoted => "the leader is demoted or has misbehaved",
            Self::Draining => "the leader is draining",
            Self::NoProgress => "no block was certified within the timeout",
            Self::SlowTurnaround => "the leader proposes this replica's batches late",
            Self::SlowCommits => "this replica's batches become final late",
            Self::OmittedLane => "the leader omits a lane that a quorum advertises",
            Self::UnclosedEpoch => "the leader does not close the epoch",
            Self::StaleTimestamp => "the leader holds block time behind the members' clocks",
            Self::Joined => "other members persistently accuse the leader",
            Self::Abstained => "other members measure slow commits, and this replica cannot measure them",
        })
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
    /// When the cause may change, if that should not wait for the next tick.
    pub review_at: Option<Instant>,
    progress_at: Instant,
    /// Since when the replica has known of work that should lead to a certificate.
    pub waiting_since: Option<Instant>,
    closing_since: Option<Instant>,
    /// When a leader was last suspected of omitting a lane.
    pub omitted_at: Option<Instant>,
    /// Views that ended recently. Timeouts grow with it, and each second of progress takes one off.
    pub failed_view_count: u32,
    failed_view_decay_at: Instant,
    accusers: [Accuser; MAX_MEMBERS],
    dispute_budget: TokenBucket,
    joined_until: Instant,
    /// Whether the joined accusation rests on more than the word of `f` members.
    pub is_join_corroborated: bool,
    /// Until when the leader counts as suspected by `f + 1` members for causes of their own.
    widely_suspected_until: Instant,
}

impl Default for SuspicionState {
    fn default() -> Self {
        Self {
            cause: None,
            suspected_until: 0,
            probed_at: Instant::default(),
            grace_until: Instant::default(),
            view_started_at: Instant::default(),
            review_at: None,
            progress_at: Instant::default(),
            waiting_since: None,
            closing_since: None,
            omitted_at: None,
            failed_view_count: 0,
            failed_view_decay_at: Instant::default(),
            accusers: [Accuser::default(); MAX_MEMBERS],
            dispute_budget: TokenBucket::new(1_000, DISPUTE_INTERVAL_MS),
            joined_until: Instant::default(),
            is_join_corroborated: false,
            widely_suspected_until: Instant::default(),
        }
    }
}

impl SuspicionState {
    pub fn get_kind(&self) -> SuspicionKind {
        self.cause.map_or(SuspicionKind::Indirect, Cause::get_kind)
    }

    pub fn start_view(&mut self, now: Instant) {
        (self.cause, self.suspected_until, self.joined_until) = (None, 0, now);
        (self.progress_at, self.waiting_since, self.closing_since) = (now, Some(now), None);
        (self.view_started_at, self.widely_suspected_until) = (now, now);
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
    pub(super) fn watch_leader(&mut self) {
        let (now, view) = (self.now.instant, self.voter.get_view());
        self.review_replaced_leaders();
        self.suspicion.review_at = None;
        let responsive_count = self.select_members(|peer| peer.is_responsive(now)).len() + 1;
        let is_connected = self.role == Role::Voter
            && now >= self.suspicion.grace_until
            && responsive_count >= self.membership.thresholds.quorum
            && self.is_in_newest_epoch();
        let own_cause = if is_connected && !self.is_lagging() {
            self.find_own_cause()
        } else {
            // The replica is itself cut off or behind, so what it measured says nothing about the leader.
            (self.suspicion.progress_at, self.suspicion.waiting_since) = (now, None);
            self.leader_delay = Default::default();
            None
        };
        let cause = own_cause.or_else(|| is_connected.then(|| self.find_indirect_cause()).flatten());
        let suspected_until = cause.map_or(0, |cause| self.find_next_candidate_view(cause));
        let previous = (self.suspicion.get_kind(), self.suspicion.suspected_until);
        if std::mem::replace(&mut self.suspicion.cause, cause) != cause {
            tracing::debug!(view, ?cause, suspected_until, "suspicion changed");
        }
        self.suspicion.suspected_until = suspected_until;
        if previous != (self.suspicion.get_kind(), suspected_until) {
            self.views.has_news = true;
            self.outbox.mark_urgent();
        }
        if self.is_widely_suspected(view) {
            self.suspicion.widely_suspected_until = now + JOIN_DELAY;
        }
    }

    /// Grows a timeout with the views that ended recently, slowly enough that `f` hostile leaders in a row are cheap.
    pub(super) fn scale_timeout(&self, timeout: Duration) -> Duration {
        let views_per_doubling = (self.membership.thresholds.one_honest as u32 / 2).max(2);
        let scaled = (timeout + 2 * self.timing.noise)
            * (1 << (self.suspicion.failed_view_count / views_per_doubling).min(6));
        (scaled + self.get_extra_slack()).min(MAX_TIMEOUT).max(timeout)
    }

    /// Returns whether the leader was not heard for the silence timeout less `lead`, and else when to check again.
    fn is_leader_silent(&mut self, lead: Duration) -> bool {
        let timeout = self.scale_timeout(SILENCE_TIMEOUT + self.timing.round_trip / 4) - lead;
        let (leader, peer) = (self.get_leader(), self.get_peer(self.get_leader()));
        let is_heard = peer.is_heard_within(self.now.instant, timeout)
            && (peer.position.is_voter || peer.position.epoch < self.membership.epoch.number);
        if is_heard {
            self.suspicion.review_at = peer.heard_at.map(|heard_at| heard_at + timeout);
        }
        leader != self.id && !is_heard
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
        let is_silent = self.is_leader_silent(Duration::ZERO);
        let state = &self.suspicion;
        let progress_timeout = self.scale_timeout(PROGRESS_TIMEOUT + 4 * round_trip);
        if is_silent {
            Some(Cause::Silent)
        } else if self.is_unfit_to_lead(leader) {
            Some(Cause::Demoted)
        } else if self.find_handover_view().is_some() {
            Some(Cause::Draining)
        } else if self.is_turnaround_slow() {
            Some(Cause::SlowTurnaround)
        } else if now
            > state.waiting_since.unwrap_or(state.progress_at + IDLE_BLOCK_INTERVAL) + progress_timeout
        {
            Some(Cause::NoProgress)
        } else if self.lane_watch.is_any_lane_omitted {
            self.suspicion.omitted_at = Some(now);
            Some(Cause::OmittedLane)
        } else if state.closing_since.is_some_and(|since| now - since > CLOSING_TIMEOUT + progress_timeout) {
            Some(Cause::UnclosedEpoch)
        } else if self.pipeline.blocks.back().is_some_and(|block| {
            let header = &block.proposal.header;
            header.view == self.voter.get_view()
                && self.group_clock.is_timestamp_stale(self.now, block.added_at, header.timestamp_ms)
        }) {
            Some(Cause::StaleTimestamp)
        } else {
            self.are_commits_slow().then_some(Cause::SlowCommits)
        }
    }

    /// Returns a cause that counts only together with the suspicions of other members.
    fn find_indirect_cause(&mut self) -> Option<Cause> {
        let accusers = self.select_persistent_accusers();
        let witnesses =
            accusers | self.select_suspecting_members(self.voter.get_view(), SuspicionKind::SlowCommits);
        if self.should_join_accusers(accusers) {
            Some(Cause::Joined)
        } else if witnesses.len() >= self.membership.thresholds.one_honest && !self.is_measuring_commits() {
            Some(Cause::Abstained)
        } else {
            let lead = (self.timing.round_trip / 2).min(MAX_EARLY_LEAD);
            (!self.is_lagging() && self.is_leader_silent(lead)).then_some(Cause::Quiet)
        }
    }

    fn select_suspecting_members(&self, view: u64, kind: SuspicionKind) -> MemberSet {
        self.select_members(|peer| {
            peer.is_responsive(self.now.instant)
                && peer.position.suspicion_kind == kind
                && (peer.position.epoch, peer.position.view) == (self.membership.epoch.number, view)
                && peer.position.suspected_until > view
        })
    }

    /// Returns whether `f + 1` members, and so an honest one, suspect the leader of `view` for causes of their own.
    fn is_widely_suspected(&self, view: u64) -> bool {
        let count_members = |kind| {
            self.select_suspecting_members(view, kind).len() + usize::from(self.suspicion.get_kind() == kind)
        };
        count_members(SuspicionKind::Accusation) + count_members(SuspicionKind::SlowCommits)
            >= self.membership.thresholds.one_honest
    }

    /// Returns whether `view`, which has just ended, ended for the accusations of at most `f` members.
    pub(super) fn is_merely_disputed(&self, view: u64) -> bool {
        self.suspicion.cause.is_some()
            && self.now.instant >= self.suspicion.widely_suspected_until
            && !self.is_widely_suspected(view)
    }

    /// Returns the members whose accusation has lasted, or whose lane this replica sees to be overdue.
    fn select_persistent_accusers(&mut self) -> MemberSet {
        let now = self.now.instant;
        let accusing = self.select_suspecting_members(self.voter.get_view(), SuspicionKind::Accusation);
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
        persistent
    }

    /// A leader that harms at most `f` members draws no quorum, so persistent accusations are honored within budgets.
    fn should_join_accusers(&mut self, persistent: MemberSet) -> bool {
        let (now, state) = (self.now.instant, &mut self.suspicion);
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
}
