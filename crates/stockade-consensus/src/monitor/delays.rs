//! Measures how much the leader delays the batches of the own main lane.
//!
//! Rationale: the leader is judged by accumulated excess delay, because a mean hides the rare stalls that decide p99.
//! The *turnaround*, from a batch to the proposal that names it, and every body that had to be requested are the
//! leader's own conduct. The time to *delivery* also depends on the voters.
//! Memory: two samples per unordered batch of the own main lane.

use std::{collections::VecDeque, time::Duration};

use stockade_types::{BATCH_CHARGE_BYTES, Instant, LaneId};

use super::LaneFacts;
use crate::{Context, Orderer, budget::get_min_budget_rate, timing::get_transfer_time, tuning::*};

fn to_block_bytes(bytes_per_s: u64, context: &Context) -> u64 {
    bytes_per_s * context.get_parameters().block_interval_ms / 1_000
}

/// The delays of one stage of the own main lane's batches.
#[derive(Debug)]
struct ExcessMeter {
    /// The total at which the meter is exceeded, and what is forgiven per second.
    limit: (Duration, Duration),
    /// Sequence and start time of each batch that has not completed the stage.
    samples: VecDeque<(u64, Instant)>,
    accumulated: Duration,
    updated_at: Instant,
    /// `None` while any delay is excused.
    allowed: Option<Duration>,
}

impl ExcessMeter {
    fn new(limit: (Duration, Duration)) -> Self {
        Self {
            limit,
            samples: VecDeque::new(),
            accumulated: Duration::ZERO,
            updated_at: Instant::default(),
            allowed: None,
        }
    }

    /// The cap lets an accusation end a second after the delays do.
    fn add_excess(&mut self, excess: Duration) {
        self.accumulated = (self.accumulated + excess).min(self.limit.0 + self.limit.1);
    }

    /// Completes the batches up to `sequence`, and returns whether there was one.
    fn complete_samples(&mut self, now: Instant, sequence: u64, allowed: Option<Duration>) -> bool {
        self.accumulated =
            self.accumulated.saturating_sub(self.limit.1.mul_f64((now - self.updated_at).as_secs_f64()));
        (self.updated_at, self.allowed) = (now, allowed);
        let sample_count = self.samples.len();
        while let Some((_, started_at)) = self.samples.pop_front_if(|sample| sample.0 <= sequence) {
            self.add_excess(
                allowed.map_or(Duration::ZERO, |allowed| (now - started_at).saturating_sub(allowed)),
            );
        }
        if allowed.is_none() {
            self.samples.iter_mut().for_each(|sample| sample.1 = now);
        }
        self.samples.len() < sample_count
    }

    fn is_exceeded(&self, now: Instant) -> bool {
        let excesses = self.samples.iter().map_while(|sample| (now - sample.1).checked_sub(self.allowed?));
        self.accumulated + excesses.sum::<Duration>() > self.limit.0
    }
}

#[derive(Debug)]
pub(super) struct LeaderDelays {
    turnaround: ExcessMeter,
    delivery: ExcessMeter,
    /// When a batch whose delay was not excused was last delivered.
    measured_at: Option<Instant>,
    /// The size of the largest block within about [`PEAK_LIFETIME`], and its time.
    largest_block: (u64, Instant),
    /// Until when the leader may have reduced its budget because commits were slow.
    congested_until: Instant,
}

impl Default for LeaderDelays {
    fn default() -> Self {
        Self {
            turnaround: ExcessMeter::new(TURNAROUND_LIMIT),
            delivery: ExcessMeter::new(DELIVERY_LIMIT),
            measured_at: None,
            largest_block: (0, Instant::default()),
            congested_until: Instant::default(),
        }
    }
}

impl LeaderDelays {
    pub fn start_sample(&mut self, now: Instant, sequence: u64) {
        self.turnaround.samples.push_back((sequence, now));
        self.delivery.samples.push_back((sequence, now));
    }

    pub fn record_repair(&mut self, duration: Duration) {
        self.turnaround.add_excess(duration);
    }

    pub fn complete_samples(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        facts: &LaneFacts,
        slack: Duration,
    ) {
        let (now, lane) = (context.now.instant, LaneId::main_of(context.id));
        if orderer.get_largest_block_bytes() >= self.largest_block.0
            || now - self.largest_block.1 > PEAK_LIFETIME
        {
            self.largest_block = (orderer.get_largest_block_bytes(), now);
        }
        if orderer.get_slowdown(context, Duration::ZERO) > 1.0 {
            self.congested_until = now + CARRIED_RATE_DURATION;
        }
        let (turnaround, delivery) = self.get_allowed_delays(context, orderer, facts, slack).unzip();
        self.turnaround.complete_samples(now, orderer.get_proposed_tip(lane).sequence, turnaround);
        if self.delivery.complete_samples(now, orderer.get_final_tip(lane).sequence, delivery) {
            self.measured_at = delivery.map(|_| now);
        }
    }

    /// Returns the least bytes per second that waiting lanes share, if blocks are so large or slow that lanes may wait.
    pub fn get_contended_rate(&self, context: &Context) -> Option<u64> {
        let min_rate = get_min_budget_rate(context.get_parameters());
        if context.now.instant < self.congested_until {
            return Some(min_rate / MIN_SPARE_DIVISOR);
        }
        (self.largest_block.0 >= to_block_bytes(min_rate, context) / 2).then_some(min_rate / BUDGET_FACTOR)
    }

    /// Returns the allowed turnaround and time to delivery, or `None` while the own lane has to wait by the rules.
    fn get_allowed_delays(
        &self,
        context: &Context,
        orderer: &Orderer,
        facts: &LaneFacts,
        slack: Duration,
    ) -> Option<(Duration, Duration)> {
        let (parameters, timing, interval) =
            (context.get_parameters(), context.timing, context.get_block_interval());
        // While the budget is contended, only a lane within an equal share never waits.
        let share_rate =
            self.get_contended_rate(context).map_or(get_min_budget_rate(parameters) / 2, |rate| {
                rate / context.membership.thresholds.member_count as u64
            });
        let share_bytes = to_block_bytes(share_rate, context).max(2 * BATCH_CHARGE_BYTES);
        if facts.largest_block_demand > share_bytes || orderer.is_pipeline_full(context) {
            return None;
        }
        let leader = orderer.get_leader(context.membership);
        let transfer_time = get_transfer_time(self.largest_block.0, parameters);
        // The leader sees its blocks a one-way delay earlier, so it stretches its interval more.
        let stretch = (orderer.get_paced_interval(context) - interval) * 3;
        let margin =
            ARRIVAL_MARGIN + slack + 2 * timing.processing_delay + timing.queue_delay + transfer_time;
        let turnaround = context.get_round_trip(leader) + interval + stretch + margin;
        // A leader can make itself seem distant, so its distance counts only up to a limit.
        let leader_round_trip =
            Duration::from_millis(context.peers[leader].position.voter_round_trip_ms.into());
        let leader_hops = ((context.get_round_trip(leader) + leader_round_trip) / 2)
            .clamp(timing.voter_round_trip, timing.voter_round_trip * 5 / 4);
        Some((turnaround, leader_hops + timing.voter_round_trip + interval / 2 + 2 * margin))
    }

    pub fn is_turnaround_slow(&self, now: Instant) -> bool {
        self.turnaround.is_exceeded(now)
    }

    pub fn is_turnaround_normal(&self) -> bool {
        self.turnaround.accumulated < TURNAROUND_LIMIT.0 / 4
    }

    pub fn is_delivery_slow(&self, now: Instant) -> bool {
        self.delivery.is_exceeded(now)
    }

    /// Returns `false` while the own lane has to wait by the rules, or carries no batches.
    pub fn is_measuring(&self, now: Instant) -> bool {
        self.delivery.allowed.is_some()
            && self.measured_at.is_some_and(|measured_at| now - measured_at < PEAK_LIFETIME)
    }
}
