//! Measures how much the leader delays batches and blocks.
//!
//! Rationale: the leader is judged by accumulated excess delay, because a mean hides the rare stalls that decide p99.
//! The *turnaround*, from an own batch to the proposal that names it and from a proposal to its body, is the leader's
//! own behavior. The time to *delivery*, from a batch until this replica holds and has prepared its block, also depends on
//! the leader's distance. Nothing after that counts, because no leader can cure a slow voter.
//! Memory: one sample per unproposed batch of the own main lane, and one per block that is not delivered.

use std::{collections::VecDeque, time::Duration};

use stockade_types::{BATCH_CHARGE_BYTES, Instant, LaneId};

use super::{LaneObservation, service::ServiceMeter};
use crate::{
    Context, Orderer,
    budget::get_min_budget_rate,
    timing::{get_max_leader_round_trip, get_slice_timeout, get_transfer_time},
    tuning::*,
};

fn to_block_bytes(bytes_per_s: u64, context: &Context) -> u64 {
    bytes_per_s * context.get_block_interval().as_millis() as u64 / 1_000
}

/// The delays of one stage.
#[derive(Debug)]
struct ExcessMeter {
    /// The total at which the meter is exceeded. It is forgiven over [`FAILURE_MEMORY`].
    limit: Duration,
    /// The sequence or height, and the start time, of everything that has not completed the stage.
    samples: VecDeque<(u64, Instant)>,
    accumulated: Duration,
    updated_at: Instant,
}

impl ExcessMeter {
    fn new(limit: Duration) -> Self {
        Self { limit, samples: VecDeque::new(), accumulated: Duration::ZERO, updated_at: Instant::default() }
    }

    fn get_forgiven_excess(&self, duration: Duration) -> Duration {
        self.limit.mul_f64(duration.div_duration_f64(FAILURE_MEMORY))
    }

    /// The cap lets a suspicion end [`PEAK_LIFETIME`] after the delays do.
    fn add_excess(&mut self, excess: Duration) {
        self.accumulated =
            (self.accumulated + excess).min(self.limit + self.get_forgiven_excess(PEAK_LIFETIME));
    }

    /// Completes the samples up to `key`, and returns the start of the oldest one.
    fn complete_samples(&mut self, now: Instant, key: u64, allowed: Duration) -> Option<Instant> {
        self.accumulated = self.accumulated.saturating_sub(self.get_forgiven_excess(now - self.updated_at));
        self.updated_at = now;
        let oldest = self.samples.front().filter(|sample| sample.0 <= key).map(|sample| sample.1);
        while let Some((_, started_at)) = self.samples.pop_front_if(|sample| sample.0 <= key) {
            self.add_excess((now - started_at).saturating_sub(allowed));
        }
        oldest
    }

    /// Returns the excess including that of the samples that are not complete.
    fn get_excess(&self, now: Instant, allowed: Duration) -> Duration {
        self.accumulated + self.samples.iter().map(|sample| (now - sample.1).saturating_sub(allowed)).sum()
    }
}

/// The times that the stages take at most under a correct leader.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct AllowedDelays {
    /// From a batch to its proposal, without the round trip to the leader.
    pub proposal: Duration,
    /// From a proposal to its body.
    body: Duration,
    /// From a batch until its block is held and prepared.
    pub delivery: Duration,
}

#[derive(Debug)]
pub(super) struct LeaderDelays {
    turnaround: ExcessMeter,
    delivery: ExcessMeter,
    service: ServiceMeter,
    pub allowed: AllowedDelays,
    sampled_height: u64,
    /// The size of the largest block within about [`PEAK_LIFETIME`], and its time.
    largest_block: (u64, Instant),
    /// The leader says that its budget makes lanes wait.
    is_limiting: bool,
}

impl Default for LeaderDelays {
    fn default() -> Self {
        Self {
            turnaround: ExcessMeter::new(TURNAROUND_LIMIT),
            delivery: ExcessMeter::new(DELIVERY_LIMIT),
            allowed: AllowedDelays::default(),
            service: ServiceMeter::default(),
            sampled_height: 0,
            largest_block: (0, Instant::default()),
            is_limiting: false,
        }
    }
}

impl LeaderDelays {
    pub fn start_sample(&mut self, now: Instant, sequence: u64) {
        self.turnaround.samples.push_back((sequence, now));
        self.service.record_batch(now, sequence);
    }

    /// Forgets everything but the own lane's backlog.
    pub fn discard_samples(&mut self) {
        *self = Self { service: std::mem::take(&mut self.service), ..Self::default() };
    }

    /// Returns how much of `slack`, which the allowances contain, the oldest sample of any stage is using.
    pub fn get_used_slack(&self, context: &Context, orderer: &Orderer, slack: Duration) -> Duration {
        let now = context.now.instant;
        let get_age =
            |meter: &ExcessMeter| meter.samples.front().map_or(Duration::ZERO, |sample| now - sample.1);
        let round_trip = context.get_round_trip(orderer.get_leader(context.membership));
        let body_age = orderer.list_unready_block_ages(now).max().unwrap_or_default();
        ((get_age(&self.turnaround) + slack).saturating_sub(round_trip + self.allowed.proposal))
            .max((body_age + 2 * slack).saturating_sub(self.allowed.body) / 2)
            .max((get_age(&self.delivery) + 2 * slack).saturating_sub(self.allowed.delivery) / 2)
    }

    pub fn record_body(&mut self, block_age: Duration) {
        self.turnaround.add_excess(block_age.saturating_sub(self.allowed.body));
    }

    /// A block that was proposed before `has_view_progress` waits for the view change, and gets no sample.
    pub fn complete_samples(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        observation: &LaneObservation,
        slack: Duration,
        has_view_progress: bool,
    ) {
        let now = context.now.instant;
        // A correct leader makes a limited lane wait, including the batches that were sent before the limit.
        if context.limited_members.contains(context.id) {
            self.turnaround.samples.clear();
            self.service = ServiceMeter::default();
        }
        self.observe_load(context, orderer);
        self.allowed = self.compute_allowed_delays(context, orderer, slack);
        let round_trip = context.get_round_trip(orderer.get_leader(context.membership));
        self.service.update_backlog(
            context,
            orderer,
            round_trip + self.allowed.proposal,
            observation.is_current,
        );
        if self.may_own_lane_wait(context, orderer, observation) {
            self.turnaround.samples.iter_mut().for_each(|sample| sample.1 = now);
        }
        let sequence = orderer.get_proposed_tip(LaneId::main_of(context.id)).sequence;
        let sent_at = self.turnaround.complete_samples(now, sequence, round_trip + self.allowed.proposal);
        let height = orderer.get_proposed_height();
        if height > self.sampled_height && has_view_progress {
            // Without a measured batch, the block counts from the last moment at which one would have reached it.
            let latest = Instant(now.0.saturating_sub(round_trip.as_micros() as u64));
            self.delivery.samples.push_back((height, sent_at.map_or(latest, |sent_at| sent_at.min(latest))));
        }
        self.sampled_height = self.sampled_height.max(height);
        self.delivery.complete_samples(now, orderer.get_ready_height(), self.allowed.delivery);
    }

    fn observe_load(&mut self, context: &Context, orderer: &Orderer) {
        let now = context.now.instant;
        if orderer.get_largest_block_bytes() >= self.largest_block.0
            || now - self.largest_block.1 > PEAK_LIFETIME
        {
            self.largest_block = (orderer.get_largest_block_bytes(), now);
        }
        self.is_limiting = context.peers[orderer.get_leader(context.membership)].position.is_limiting;
    }

    fn has_large_blocks(&self, context: &Context) -> bool {
        self.largest_block.0 >= to_block_bytes(get_min_budget_rate(context.get_parameters()), context) / 2
    }

    /// Returns the least bytes per second that waiting lanes share, if lanes may have to wait.
    pub fn get_contended_rate(&self, context: &Context) -> Option<u64> {
        let min_rate = get_min_budget_rate(context.get_parameters());
        if self.is_limiting {
            return Some(min_rate / MIN_SPARE_DIVISOR);
        }
        self.has_large_blocks(context).then_some(min_rate / BUDGET_FACTOR)
    }

    /// While the budget is contended, only a lane within an equal share or its assured rate never waits.
    fn may_own_lane_wait(&self, context: &Context, orderer: &Orderer, observation: &LaneObservation) -> bool {
        let share_rate = (self.get_contended_rate(context))
            .map_or(get_min_budget_rate(context.get_parameters()) / 2, |rate| {
                rate / context.membership.thresholds.member_count as u64
            });
        let assured_rate = if self.has_large_blocks(context) {
            0
        } else {
            orderer.get_assured_rate(LaneId::main_of(context.id))
        };
        observation.largest_block_demand
            > to_block_bytes(share_rate.max(assured_rate), context).max(2 * BATCH_CHARGE_BYTES)
            || orderer.is_pipeline_full(context)
    }

    fn compute_allowed_delays(&self, context: &Context, orderer: &Orderer, slack: Duration) -> AllowedDelays {
        let (timing, interval) = (context.timing, context.get_block_interval());
        let leader = orderer.get_leader(context.membership);
        // The leader chooses the load, so it counts only as far as the queues among the other members confirm it.
        let load_delay = orderer.get_load_delay().min(timing.get_host_delay() * LOAD_DELAY_PER_HOST_DELAY);
        let margin = slack
            + timing.get_host_delay()
            + load_delay
            + get_transfer_time(self.largest_block.0, context.get_parameters());
        let stretch = (orderer.get_paced_interval(context) - interval) * LEADER_STRETCH_FACTOR;
        // A leader can make itself seem distant, so its distance counts only up to a limit. The operators chose the first
        // one, which keeps the distance that it has always had; the members choose nearby successors.
        let is_chosen_by_operators = orderer.get_view() == 0 && leader != context.id;
        let own_distance =
            if is_chosen_by_operators { context.peers[leader].lowest_round_trip } else { Duration::ZERO };
        let leader_round_trip =
            Duration::from_millis(context.peers[leader].position.quorum_round_trip_ms.into());
        let leader_hops = ((context.get_round_trip(leader) + leader_round_trip) / 2)
            .clamp(timing.round_trip, get_max_leader_round_trip(timing.round_trip.max(own_distance)));
        // Slices take one hop, or up to two if they must come from distant relays.
        let slice_hops = timing.voter_round_trip - timing.round_trip / 2;
        AllowedDelays {
            proposal: interval + stretch + ARRIVAL_MARGIN + margin,
            body: get_slice_timeout(context) + ARRIVAL_MARGIN + 2 * margin,
            delivery: leader_hops + slice_hops + interval / 2 + stretch + ARRIVAL_MARGIN + 2 * margin,
        }
    }

    pub fn is_turnaround_slow(&self, context: &Context, orderer: &Orderer) -> bool {
        let now = context.now.instant;
        let allowed = context.get_round_trip(orderer.get_leader(context.membership)) + self.allowed.proposal;
        let body_excesses =
            orderer.list_unready_block_ages(now).map(|age| age.saturating_sub(self.allowed.body));
        self.service.is_underserved
            || self.turnaround.get_excess(now, allowed) + body_excesses.sum() > TURNAROUND_LIMIT
    }

    pub fn is_delivery_slow(&self, now: Instant) -> bool {
        self.delivery.get_excess(now, self.allowed.delivery) > DELIVERY_LIMIT
    }
}
