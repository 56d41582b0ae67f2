//! Decides whether to suspect the leader. Suspicion is retractable and affects only liveness.
//!
//! There are four grounds: the leader is silent, makes no progress, is slow, or is ineligible. A cause that is the leader's
//! own behavior is an *accusation*, which all members join once `f + 1` make it. Slow delivery also depends on geography,
//! so no member joins that suspicion.
//!
//! Invariant: `f` members cannot get a leader replaced.
//! Memory: one entry per member, and the samples of [`delays`].

mod delays;
mod leader_selector;
mod service;

use std::{fmt, time::Duration};

use stockade_types::{Instant, MAX_BATCH_BODY_BYTES, MAX_MEMBERS, MemberSet, ReplicaId};

use self::{
    delays::LeaderDelays,
    leader_selector::{Departure, LeaderSelector},
};
use crate::{
    Context, Orderer, SuspicionKind,
    budget::{get_min_budget_rate, get_min_spare_rate},
    timing::get_max_link_round_trip,
    tuning::*,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    AlmostSilent,
    Silent,
    Ineligible,
    Draining,
    InvalidBlock,
    NoProgress,
    SlowTurnaround,
    SlowDelivery,
    OmittedLane,
    UnclosedEpoch,
    StaleTimestamp,
    Joined,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::AlmostSilent => "the leader's silence is close to the timeout",
            Self::Silent => "the leader is silent or is not a voter",
            Self::Ineligible => "the leader is demoted or has misbehaved",
            Self::Draining => "the leader is draining",
            Self::InvalidBlock => "the leader proposed an invalid block",
            Self::NoProgress => "no block was certified within the timeout",
            Self::SlowTurnaround => {
                "the leader proposes this replica's batches late, or its bodies do not arrive"
            }
            Self::SlowDelivery => "the leader's blocks reach this replica late",
            Self::OmittedLane => "the leader omits a batch that this replica has sent to it",
            Self::UnclosedEpoch => "the leader does not close the epoch",
            Self::StaleTimestamp => "the leader holds block time behind the members' clocks",
            Self::Joined => "other members persistently accuse the leader",
        })
    }
}

/// The monitor's advice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Suspicion {
    pub cause: Option<Cause>,
    /// The leader of every view below this one is suspected. 0 without a cause.
    pub until_view: u64,
    /// A proof of the leader's misbehavior exists, which every member will see.
    pub is_proved: bool,
}

impl Suspicion {
    pub fn get_kind(&self) -> SuspicionKind {
        match self.cause {
            None | Some(Cause::Joined) => SuspicionKind::Indirect,
            Some(Cause::AlmostSilent) => SuspicionKind::Early,
            Some(Cause::SlowDelivery) => SuspicionKind::SlowCommits,
            Some(_) => SuspicionKind::Accusation,
        }
    }
}

/// What the replica knows about lanes and about itself that bears on the leader.
#[derive(Clone, Copy, Debug, Default)]
pub struct LaneObservation {
    /// The replica is a voter that has caught up, in the newest epoch.
    pub is_current: bool,
    pub has_unordered_batches: bool,
    /// The most bytes that the own main lane has sealed within one block interval, among its unordered batches.
    pub largest_block_demand: u64,
    /// Since when the leader has omitted another member's batch that this replica handed to it, or an own large message.
    pub omitted_since: Option<Instant>,
    /// The members against which this replica holds a proof.
    pub proven_faulty: MemberSet,
}

#[derive(Debug)]
pub struct LeaderMonitor {
    suspicion: Suspicion,
    view_change_cause: Option<Cause>,
    delays: LeaderDelays,
    leader_selector: LeaderSelector,
    grace_until: Instant,
    /// When the cause may change, if that should not wait for the next tick.
    review_at: Option<Instant>,
    watched_at: Instant,
    progress_at: Instant,
    /// Since when the replica has known of work that should lead to a certificate.
    waiting_since: Option<Instant>,
    has_view_progress: bool,
    /// A timeout or a limit on delays has expired here in this view. A leader can bring about any other cause at once.
    has_timed_out: bool,
    closing_since: Option<Instant>,
    /// Views that timed out recently. Timeouts grow with it, and each second of progress takes one off.
    failed_view_count: u32,
    failed_view_decay_at: Instant,
    /// For how long each member has recently accused the leader, indexed by replica id, and when that was updated.
    accusing_times: [Duration; MAX_MEMBERS],
    accusers_updated_at: Instant,
}

impl LeaderMonitor {
    pub fn new(now: Instant) -> Self {
        Self {
            suspicion: Suspicion::default(),
            view_change_cause: None,
            delays: LeaderDelays::default(),
            leader_selector: LeaderSelector::default(),
            grace_until: now,
            review_at: None,
            watched_at: now,
            progress_at: now,
            waiting_since: Some(now),
            has_view_progress: false,
            has_timed_out: false,
            closing_since: None,
            failed_view_count: 0,
            failed_view_decay_at: now,
            accusing_times: [Duration::ZERO; MAX_MEMBERS],
            accusers_updated_at: now,
        }
    }

    pub fn get_suspicion(&self) -> Suspicion {
        self.suspicion
    }

    pub fn get_timeliness(&self) -> crate::Timeliness {
        crate::Timeliness::Timely
    }

    /// Returns how long a correct leader may make a lane wait for its turn, if blocks are so large or slow that lanes wait.
    pub fn get_fair_round(&self, context: &Context) -> Option<Duration> {
        self.delays.get_contended_rate(context).map(|bytes_per_s| get_round_duration(context, bytes_per_s))
    }

    /// Returns what the previous leader was suspected of when its view ended.
    pub fn get_view_change_cause(&self) -> Option<Cause> {
        self.view_change_cause
    }

    /// Call it when the replica becomes a voter.
    pub fn start_grace(&mut self, now: Instant) {
        self.grace_until = now + STARTUP_GRACE;
    }

    /// Call it at the start of each view and epoch.
    pub fn start_view(&mut self, now: Instant) {
        (self.suspicion, self.delays, self.has_timed_out) = Default::default();
        (self.progress_at, self.waiting_since, self.closing_since) = (now, Some(now), None);
        (self.has_view_progress, self.accusing_times) = (false, [Duration::ZERO; MAX_MEMBERS]);
        self.failed_view_decay_at = now + PEAK_LIFETIME;
    }

    /// Records that `view` has ended. Call it before [`Self::start_view`].
    pub fn record_view_end(&mut self, context: &Context, view: u64) {
        let leader = context.membership.get_leader(view);
        self.failed_view_count +=
            u32::from(self.leader_selector.record_replaced_leader(context, leader, self.has_timed_out));
        self.view_change_cause = self.suspicion.cause;
    }

    /// Only a commit certificate counts as progress.
    pub fn record_progress(&mut self, now: Instant) {
        if self.suspicion.cause.is_none() {
            self.leader_selector.record_service((now - self.progress_at).min(IDLE_BLOCK_INTERVAL));
        }
        (self.progress_at, self.waiting_since, self.has_view_progress) = (now, None, true);
        if now >= self.failed_view_decay_at {
            self.failed_view_count = self.failed_view_count.saturating_sub(1);
            self.failed_view_decay_at = now + PEAK_LIFETIME;
        }
    }

    /// Starts measuring a batch of the own main lane that is being sent.
    pub fn record_batch(&mut self, now: Instant, sequence: u64) {
        // A batch that was sent earlier waits for the view change, which is not the leader's delay.
        if self.has_view_progress {
            self.delays.start_sample(now, sequence);
        }
    }

    /// Records that a body arrived `block_age` after its proposal.
    pub fn record_body(&mut self, block_age: Duration) {
        self.delays.record_body(block_age);
    }

    /// Call it after each block that was proposed or became final.
    pub fn measure_delays(&mut self, context: &Context, orderer: &Orderer, observation: &LaneObservation) {
        let slack = self.leader_selector.get_slack(context);
        self.delays.complete_samples(context, orderer, observation, slack, self.has_view_progress);
    }

    pub fn reset_member(&mut self, member: ReplicaId) {
        self.accusing_times[member.to_index()] = Duration::ZERO;
        self.leader_selector.reset_member(member);
    }

    /// Returns when [`Self::watch_leader`] is due before the next tick.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.review_at
    }

    /// Updates the suspicion. Call it on each tick, at [`Self::get_deadline`] and after a proven fault.
    pub fn watch_leader(&mut self, context: &Context, orderer: &Orderer, observation: &LaneObservation) {
        let (now, view, leader) =
            (context.now.instant, orderer.get_view(), orderer.get_leader(context.membership));
        self.leader_selector.expire_entries(context);
        self.review_at = None;
        // A leader has no timeout for itself, but it notices a pause that exceeds the others' timeout.
        let pause = now - std::mem::replace(&mut self.watched_at, now);
        self.has_timed_out |= leader == context.id && pause + MIN_LEADER_HEARTBEAT > SILENCE_TIMEOUT;
        // Symbols count, since the leader can make its relays' heartbeats queue behind them.
        let active_members = context.peers.select_members(|peer| {
            peer.is_linked
                && peer.get_last_activity().is_some_and(|active_at| now - active_at < RESPONSIVE_TIMEOUT)
        });
        let is_connected = context.is_voter
            && now >= self.grace_until
            && active_members.len() + 1 >= context.membership.thresholds.quorum;
        let own_cause = if is_connected && observation.is_current {
            self.measure_delays(context, orderer, observation);
            self.find_own_cause(context, orderer, observation)
        } else {
            // The replica is itself cut off or behind, so what it measured says nothing about the leader.
            (self.progress_at, self.waiting_since) = (now, None);
            // A burst of blocks and the colluders' claims make a replica lag for a moment.
            if is_connected {
                self.delays.discard_samples()
            } else {
                self.delays = LeaderDelays::default()
            }
            None
        };
        let cause = own_cause.or_else(|| {
            is_connected.then(|| self.find_indirect_cause(context, orderer, observation)).flatten()
        });
        let is_voting = context.peers[leader].is_linked && context.peers[leader].position.is_voter;
        self.has_timed_out |= cause.is_some_and(|cause| match cause {
            Cause::AlmostSilent | Cause::Silent => is_voting,
            Cause::NoProgress
            | Cause::SlowTurnaround
            | Cause::SlowDelivery
            | Cause::OmittedLane
            | Cause::UnclosedEpoch => true,
            Cause::Ineligible
            | Cause::Draining
            | Cause::InvalidBlock
            | Cause::StaleTimestamp
            | Cause::Joined => false,
        });
        if cause != self.suspicion.cause {
            tracing::debug!(view, ?cause, "suspicion changed");
        }
        let until_view = cause.map_or(0, |cause| {
            self.leader_selector.find_next_view(context, orderer, self.classify_cause(context, leader, cause))
        });
        self.suspicion =
            Suspicion { cause, until_view, is_proved: observation.proven_faulty.contains(leader) };
    }

    fn classify_cause(&self, context: &Context, leader: ReplicaId, cause: Cause) -> Departure {
        let (now, peer) = (context.now.instant, &context.peers[leader]);
        let is_voting = peer.is_linked && peer.position.is_voter;
        let has_shut_down = !(is_voting
            || context.ineligible_members.contains(leader)
            || self.leader_selector.has_recent_predecessor(now));
        match cause {
            Cause::AlmostSilent | Cause::Silent if has_shut_down => Departure::ShutDown,
            _ => Departure::Failed,
        }
    }

    /// Grows a timeout with the views that ended recently, slowly enough that `f` hostile leaders in a row are cheap.
    /// Beyond `max_timeout`, only the slack within `timeout` lengthens it.
    fn scale_timeout(&self, context: &Context, timeout: Duration, max_timeout: Duration) -> Duration {
        let views_per_doubling = (context.membership.thresholds.one_honest as u32 / 2).max(2);
        let factor = 2u32.saturating_pow(self.failed_view_count / views_per_doubling);
        timeout.saturating_mul(factor).min(max_timeout).max(timeout)
    }

    /// Returns whether the leader was not heard for the silence timeout less `lead`, and else notes when to check again.
    fn check_silence(&mut self, context: &Context, leader: ReplicaId, lead: Duration) -> bool {
        let timeout = self.scale_timeout(
            context,
            get_silence_timeout(context) + self.leader_selector.get_slack(context),
            MAX_TIMEOUT,
        ) - lead;
        let peer = &context.peers[leader];
        let is_heard = peer.is_linked
            && peer.get_last_activity().is_some_and(|active_at| context.now.instant - active_at < timeout)
            && (peer.position.is_voter || peer.position.epoch < context.membership.epoch.number);
        if is_heard {
            self.review_at = peer.get_last_activity().map(|active_at| active_at + timeout);
        }
        leader != context.id && !is_heard
    }

    fn find_own_cause(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        observation: &LaneObservation,
    ) -> Option<Cause> {
        let (now, leader, parameters) =
            (context.now.instant, orderer.get_leader(context.membership), context.get_parameters());
        if orderer.has_unfinalized_blocks() || observation.has_unordered_batches {
            self.waiting_since.get_or_insert(now);
        }
        self.closing_since = self.closing_since.or(Some(now)).filter(|_| context.pending_epoch.is_some());
        // It covers the leader's longest interval, a commit, and a repair of the body.
        let allowed = self.delays.allowed;
        let progress_timeout = self.scale_timeout(
            context,
            PROGRESS_TIMEOUT + 2 * (allowed.delivery + context.timing.voter_round_trip),
            get_max_progress_backoff(context, orderer),
        ) + 2 * orderer.get_paced_interval(context);
        if self.has_view_progress {
            let heard_at =
                context.peers[leader].get_last_activity().filter(|_| leader != context.id).unwrap_or(now);
            let used_slack =
                self.delays.get_used_slack(context, orderer, self.leader_selector.get_slack(context));
            self.leader_selector.record_used_slack(
                used_slack.max((now - heard_at).saturating_sub(get_silence_timeout(context))),
            );
        }
        let full_rate = orderer.is_pipeline_full(context).then(|| get_min_budget_rate(parameters));
        let omission_timeout =
            if let Some(bytes_per_s) = self.delays.get_contended_rate(context).or(full_rate) {
                progress_timeout + get_round_duration(context, bytes_per_s)
            } else {
                context.get_round_trip(leader).min(get_max_link_round_trip(context)) + allowed.proposal
            };
        // Only a proposal shows an omission, so a pause of the leader is none.
        let is_lane_omitted = (observation.omitted_since.zip(orderer.get_last_proposal_time()))
            .is_some_and(|(since, proposed_at)| proposed_at - since > omission_timeout);
        let is_timestamp_stale = orderer.get_newest_proposal().is_some_and(|(proposal, added_at)| {
            proposal.view == orderer.get_view()
                && !orderer.is_anchor(proposal)
                && context.clock.is_timestamp_stale(context.now, added_at, proposal.header.timestamp_ms)
        });
        let grounds = [
            (Cause::Silent, self.check_silence(context, leader, Duration::ZERO)),
            (Cause::Ineligible, self.leader_selector.select_ineligible_members(context).contains(leader)),
            (Cause::Draining, self.leader_selector.find_handover_view(context, orderer).is_some()),
            (Cause::InvalidBlock, orderer.has_invalid_block()),
            (Cause::SlowTurnaround, self.delays.is_turnaround_slow(context, orderer)),
            (
                Cause::NoProgress,
                now > self.waiting_since.unwrap_or(self.progress_at + IDLE_BLOCK_INTERVAL) + progress_timeout,
            ),
            (Cause::OmittedLane, is_lane_omitted),
            (
                Cause::UnclosedEpoch,
                self.closing_since.is_some_and(|since| now - since > 2 * progress_timeout),
            ),
            (Cause::StaleTimestamp, is_timestamp_stale),
            (Cause::SlowDelivery, self.delays.is_delivery_slow(now)),
        ];
        grounds.into_iter().find_map(|(cause, applies)| applies.then_some(cause))
    }

    /// Returns a cause that counts only together with the suspicions of other members.
    fn find_indirect_cause(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        observation: &LaneObservation,
    ) -> Option<Cause> {
        let accusers = self.select_persistent_accusers(context, orderer.get_view());
        if accusers.len() >= context.membership.thresholds.one_honest {
            Some(Cause::Joined)
        } else {
            let (leader, lead) =
                (orderer.get_leader(context.membership), context.timing.round_trip.min(SILENCE_TIMEOUT) / 2);
            (observation.is_current && self.check_silence(context, leader, lead))
                .then_some(Cause::AlmostSilent)
        }
    }

    fn select_persistent_accusers(&mut self, context: &Context, view: u64) -> MemberSet {
        let (now, accusing) = (context.now.instant, select_accusers(context, view));
        let elapsed = (now - std::mem::replace(&mut self.accusers_updated_at, now)).min(SILENCE_TIMEOUT);
        // The time drains slowly, so a leader cannot evade it by pausing between its delays.
        let is_persistent = |member: &ReplicaId| {
            let (time, is_accusing) =
                (&mut self.accusing_times[member.to_index()], accusing.contains(*member));
            *time = if is_accusing {
                (*time + elapsed).min(JOIN_DELAY)
            } else {
                time.saturating_sub(elapsed.mul_f64(JOIN_DELAY.div_duration_f64(FAILURE_MEMORY)))
            };
            is_accusing && *time >= JOIN_DELAY
        };
        context.membership.members.iter().filter(is_persistent).collect()
    }
}

/// Returns the limit of the multiplied progress timeout: a leader's part of [`MAX_BACKOFF_TOTAL`], or the time to fetch
/// the blocks that are not final at the least spare rate, if that is longer.
fn get_max_progress_backoff(context: &Context, orderer: &Orderer) -> Duration {
    let fetch_s =
        orderer.get_unfinalized_bytes() as f64 / get_min_spare_rate(context.get_parameters()).max(1) as f64;
    let leader_share = MAX_BACKOFF_TOTAL / context.membership.thresholds.max_faulty.max(1) as u32;
    Duration::from_secs_f64(fetch_s.min(MAX_TIMEOUT.as_secs_f64())).max(leader_share)
}

/// Returns the silence timeout without slack.
fn get_silence_timeout(context: &Context) -> Duration {
    SILENCE_TIMEOUT.mul_f64(context.get_leader_heartbeat().div_duration_f64(MIN_LEADER_HEARTBEAT))
        + context.timing.get_host_delay()
}

/// Returns the time of one round of fair queueing, in which each lane sends a batch.
fn get_round_duration(context: &Context, bytes_per_s: u64) -> Duration {
    let round_bytes = (context.membership.thresholds.member_count * MAX_BATCH_BODY_BYTES) as u64;
    Duration::from_millis(1_000 * round_bytes / bytes_per_s)
}

fn select_accusers(context: &Context, view: u64) -> MemberSet {
    context.peers.select_members(|peer| {
        peer.position.suspected_until > view
            && peer.position.suspicion_kind == SuspicionKind::Accusation
            && (peer.position.epoch, peer.position.view) == (context.membership.epoch.number, view)
            && peer.is_responsive(context.now.instant)
    })
}
