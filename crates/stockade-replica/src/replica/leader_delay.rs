//! Measures how much the leader delays the batches of the own main lane.
//!
//! Rationale: the leader is judged by accumulated excess delay, because a mean hides the rare stalls that decide
//! p99. Its *turnaround*, from this replica's batch to the proposal that names it, is its own conduct. The *commit
//! latency* also depends on the voters.
//! Memory: one sample per unordered batch of the own main lane.

use std::{collections::VecDeque, time::Duration};

use stockade_consensus::get_soft_backlog_limit;
use stockade_types::{Instant, LaneId};

use super::{Replica, proposing::MAX_PIPELINE_DEPTH};

/// Processing time that is allowed in addition to the network delay and the block interval.
const TURNAROUND_SLACK: Duration = Duration::from_millis(8);
const LATENCY_SLACK: Duration = Duration::from_millis(45);
/// Accumulated excess at which the leader is suspected, and the excess that is forgiven per second.
const TURNAROUND_LIMIT: ExcessLimit =
    ExcessLimit { total: Duration::from_millis(300), per_second: Duration::from_millis(15) };
const LATENCY_LIMIT: ExcessLimit =
    ExcessLimit { total: Duration::from_millis(1_500), per_second: Duration::from_millis(40) };
/// A commit latency that was measured longer ago than this says nothing about the leader.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(1);
/// An own lane with more unordered bytes may be late for reasons of its own.
const MAX_MEASURED_BYTES: u64 = 512 << 10;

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
    /// When a batch whose delay was not excused last completed the stage.
    measured_at: Option<Instant>,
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
            self.measured_at = allowed.map(|_| now);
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

#[derive(Debug, Default)]
pub(super) struct LeaderDelay {
    turnaround: ExcessMeter,
    latency: ExcessMeter,
}

impl LeaderDelay {
    pub fn is_turnaround_prompt(&self) -> bool {
        self.turnaround.accumulated < TURNAROUND_LIMIT.total / 4
    }
}

impl Replica {
    pub(super) fn start_leader_measurement(&mut self, sequence: u64) {
        // A batch that was sent before the view started waits for the view change, which is not the leader's delay.
        if self.pipeline.blocks.back().is_some_and(|block| block.proposal.view == self.voter.get_view())
            || self.suspicion.waiting_since.is_none()
        {
            self.leader_delay.turnaround.samples.push_back((sequence, self.now.instant));
            self.leader_delay.latency.samples.push_back((sequence, self.now.instant));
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
            > if self.is_at_capacity() {
                fair_bytes
            } else {
                (parameters.lane_window_bytes / 4).min(MAX_MEASURED_BYTES + self.get_exempt_bytes() / 2)
            };
        if is_heavy
            || self.is_pipeline_full()
            || self.pipeline.end.is_closed
            || self.lane_watch.is_certified_lane(self.now.instant, lane)
            || self.is_lagging()
        {
            return None;
        }
        let extra_slack = self.get_extra_slack();
        let leader_round_trip = if self.get_leader() == self.id {
            self.timing.round_trip
        } else {
            self.get_peer(self.get_leader()).round_trip
        };
        // On lossy links, and for a dispersed lane, the leader delays the batches of nearby owners.
        // Colluders can show loss to the leader alone, so that is always allowed.
        let nearby_delay = self.timing.round_trip.saturating_sub(leader_round_trip) / 2;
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
        self.leader_delay.turnaround.complete_samples(self.now.instant, sequence, allowed, &TURNAROUND_LIMIT);
    }

    pub(super) fn measure_commit_latency(&mut self) {
        let sequence = self.get_lane(LaneId::main_of(self.id)).get_final_tip().sequence;
        let allowed = self.get_allowed_delays().map(|delays| delays.1);
        self.leader_delay.latency.complete_samples(self.now.instant, sequence, allowed, &LATENCY_LIMIT);
    }

    pub(super) fn is_turnaround_slow(&self) -> bool {
        let allowed = self.get_allowed_delays().map(|delays| delays.0);
        self.leader_delay.turnaround.is_exceeded(self.now.instant, allowed, &TURNAROUND_LIMIT)
    }

    pub(super) fn are_commits_slow(&self) -> bool {
        let allowed = self.get_allowed_delays().map(|delays| delays.1);
        self.leader_delay.latency.is_exceeded(self.now.instant, allowed, &LATENCY_LIMIT)
    }

    /// Returns `false` while the own lane has to wait by the rules, or carries no batches.
    pub(super) fn is_measuring_commits(&self) -> bool {
        let measured_at = self.leader_delay.latency.measured_at;
        measured_at.is_some_and(|measured_at| self.now.instant - measured_at < MEASUREMENT_LIFETIME)
            && self.get_allowed_delays().is_some()
    }
}
