//! Decides how many bytes the leader's next block may carry.
//!
//! Invariants:
//! - `f` members cannot raise the budget above its floor, because it follows the demand of the median member.
//! - A lane's *established* load is served first. A lane establishes only load that neither waits nor overloads the
//!   group, so filler, which takes whatever it gets, stays in the spare part that the [`CongestionController`] sizes.
//!
//! Memory: one value per member and six per lane.

use std::time::Duration;

use stockade_types::{Instant, LaneId, MAX_LANES, MAX_MEMBERS, MemberSet, Membership, Parameters};

use crate::{congestion::CongestionController, get_max_payload_bytes, select_largest, tuning::*};

/// Returns the part of the capacity that any load gets: a third, but at least that of the default capacity. A lower
/// capacity already limits filler to less.
pub(crate) fn get_min_budget_rate(parameters: &Parameters) -> u64 {
    let capacity = parameters.capacity_bytes_per_s;
    capacity.min(capacity.max(Parameters::default().capacity_bytes_per_s) / BUDGET_FACTOR)
}

/// What one block may carry.
#[derive(Debug)]
pub(crate) struct Allowance {
    pub total_bytes: u64,
    /// For each demand, the bytes that are served before the fair queue.
    pub light_bytes: Vec<u64>,
}

/// The ordered bytes per second of one lane.
#[derive(Clone, Copy, Debug, Default)]
struct LaneLoad {
    mean_rate: f64,
    /// The mean rate when it last was not frozen, times the growth of the median member's since then.
    established_rate: f64,
    /// The lane's and the median member's mean rates at that time.
    unlimited_rates: (f64, u64),
    /// The lowest mean rate since no lane waited. Unlike the established rate, a voter knows it too.
    uncontested_rate: f64,
    /// The lane has waited, or the group was overloaded, shortly before this.
    frozen_until: Instant,
}

/// When a block is proposed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BlockTiming {
    pub now: Instant,
    /// The block interval with its stretch, and without.
    pub interval: Duration,
    pub base_interval: Duration,
    /// The age of the oldest block that is not final.
    pub pipeline_age: Duration,
}

/// Every replica keeps it up to date, so that a new leader knows which load is established.
#[derive(Debug)]
pub(crate) struct Budget {
    /// Each member's mean demand per block. Clients that get `busy` use the entry replicas in turn.
    mean_demands: [u64; MAX_MEMBERS],
    lanes: [LaneLoad; MAX_LANES],
    controller: CongestionController,
    recorded_at: Instant,
    /// Until when the leader counts as making lanes wait.
    limiting_until: Instant,
    /// A large message waits until the capacity's backlog has space for it.
    pub drains_backlog: bool,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            mean_demands: [0; MAX_MEMBERS],
            lanes: [LaneLoad::default(); MAX_LANES],
            controller: CongestionController::default(),
            recorded_at: Instant::default(),
            limiting_until: Instant::default(),
            drains_backlog: false,
        }
    }
}

/// Returns the max-min fair share of `total_bytes`: what the smaller lanes do not need goes to the others.
fn compute_fair_share(mut demands: Vec<u64>, mut total_bytes: u64) -> u64 {
    demands.sort_unstable();
    for (index, &demand) in demands.iter().enumerate() {
        let share = total_bytes / (demands.len() - index) as u64;
        if demand > share {
            return share;
        }
        total_bytes -= demand;
    }
    demands.last().copied().unwrap_or(0)
}

fn sum_by_member(demands: &[(LaneId, u64)]) -> [u64; MAX_MEMBERS] {
    let mut member_demands = [0; MAX_MEMBERS];
    demands.iter().for_each(|(lane, bytes)| member_demands[lane.get_owner().to_index()] += bytes);
    member_demands
}

fn select_median(member_demands: [u64; MAX_MEMBERS], member_count: usize) -> u64 {
    select_largest(member_demands, member_count.div_ceil(2)).unwrap_or(0)
}

impl Budget {
    /// Returns the allowance of a block. `demands` are the waiting bytes.
    pub fn plan_block(
        &mut self,
        demands: &[(LaneId, u64)],
        timing: BlockTiming,
        membership: &Membership,
    ) -> Allowance {
        let (parameters, member_count) = (&membership.epoch.parameters, membership.thresholds.member_count);
        let to_bytes = |bytes_per_s: f64| (bytes_per_s * timing.interval.as_secs_f64()) as u64;
        let capacity_bytes = to_bytes(parameters.capacity_bytes_per_s as f64);
        let mut member_demands = sum_by_member(demands);
        for (mean, demand) in self.mean_demands.iter_mut().zip(&mut member_demands) {
            *mean = (*mean * (DEMAND_BLOCKS - 1) + (*demand).min(capacity_bytes)) / DEMAND_BLOCKS;
            *demand = (*mean).max(*demand);
        }
        let budget_bytes =
            (BUDGET_FACTOR * member_count as u64 * select_median(member_demands, member_count))
                .clamp(to_bytes(get_min_budget_rate(parameters) as f64), capacity_bytes)
                .min(get_max_payload_bytes(parameters));

        let is_overloaded = timing.interval > timing.base_interval;
        if is_overloaded {
            self.lanes.iter_mut().for_each(|load| load.frozen_until = timing.now + PEAK_LIFETIME);
        }
        // Established lanes leave a third of the budget, so that lanes which came first cannot shut out the others.
        let (mut light_bytes, mut steady_bytes) = (vec![0; demands.len()], 0);
        let mut smallest_first: Vec<_> = demands.iter().enumerate().collect();
        smallest_first.sort_by_key(|(_, demand)| demand.1);
        for (index, &(lane, bytes)) in smallest_first {
            // A lane gets a multiple of its rate for a burst or a backlog, but one that has waited cannot keep that up.
            let LaneLoad { mean_rate, established_rate, .. } = self.lanes[lane.to_index()];
            let sustained_bytes = to_bytes(established_rate) * BUDGET_FACTOR / 2;
            let max_bytes = match (to_bytes(mean_rate) > sustained_bytes, is_overloaded) {
                (true, _) => sustained_bytes,
                (false, true) => 2 * sustained_bytes,
                (false, false) => to_bytes(established_rate) * BURST_FACTOR,
            };
            let free_bytes = budget_bytes - budget_bytes / BUDGET_FACTOR - steady_bytes;
            light_bytes[index] = bytes.min(max_bytes).min(free_bytes);
            steady_bytes += light_bytes[index];
        }
        let remainders: Vec<_> =
            demands.iter().zip(&light_bytes).map(|(&(lane, bytes), light)| (lane, bytes - light)).collect();
        // A low capacity is not shrunk further than the default one is, and a stretched interval earns nothing.
        let spare_rate = get_min_budget_rate(parameters).max(get_min_budget_rate(&Parameters::default()))
            as f64
            * self.controller.get_spare_fraction(timing.pipeline_age);
        // The backlog drains by half of what established lanes leave of the capacity.
        let max_bytes = if self.drains_backlog {
            budget_bytes.min(capacity_bytes - capacity_bytes / (2 * BUDGET_FACTOR))
        } else {
            budget_bytes
        };
        let spare_bytes = (spare_rate as u64 * timing.base_interval.as_millis() as u64 / 1_000)
            .saturating_add(self.compute_burst_bytes(&remainders, member_count))
            .min(max_bytes.saturating_sub(steady_bytes));
        let share_bytes =
            compute_fair_share(remainders.iter().map(|(_, bytes)| *bytes).collect(), spare_bytes);
        for (light_bytes, &(_, bytes)) in light_bytes.iter_mut().zip(demands) {
            if bytes - *light_bytes <= share_bytes {
                *light_bytes = bytes;
            }
        }
        Allowance { total_bytes: steady_bytes + spare_bytes, light_bytes }
    }

    /// Returns the part of the `new_demands` that is a burst of the clients. That reaches most members, which `f` members
    /// cannot imitate, and has the skew of the established load, so filler gets only a small multiple of the median.
    fn compute_burst_bytes(&self, new_demands: &[(LaneId, u64)], member_count: usize) -> u64 {
        let median_bytes = select_median(sum_by_member(new_demands), member_count);
        let group_bytes = (BUDGET_FACTOR * member_count as u64 * median_bytes) as f64;
        let group_rate = self.lanes.iter().map(|load| load.established_rate).sum::<f64>().max(1.0);
        let get_burst_bytes = |&(lane, bytes): &(LaneId, u64)| {
            let skewed_bytes = group_bytes * self.lanes[lane.to_index()].established_rate / group_rate;
            bytes.min((BUDGET_FACTOR * median_bytes).max(skewed_bytes as u64))
        };
        new_demands.iter().map(get_burst_bytes).sum()
    }

    /// Records that a block left batches of `lane` waiting. A voter learns only that some lane waits.
    pub fn record_waiting(&mut self, now: Instant, lane: Option<LaneId>) {
        self.limiting_until = now + PEAK_LIFETIME;
        lane.into_iter().for_each(|lane| self.lanes[lane.to_index()].frozen_until = self.limiting_until);
    }

    /// Returns whether a recent block left batches waiting.
    pub fn is_limiting(&self, now: Instant) -> bool {
        now < self.limiting_until
    }

    pub fn get_assured_rate(&self, lane: LaneId) -> u64 {
        let LaneLoad { mean_rate, uncontested_rate, .. } = self.lanes[lane.to_index()];
        let sustained_rate = uncontested_rate as u64 * BUDGET_FACTOR / 2;
        if mean_rate as u64 > sustained_rate { sustained_rate } else { 2 * sustained_rate }
    }

    pub fn start_view(&mut self) {
        self.controller.start_view(self.is_limiting(self.recorded_at));
    }

    /// Records the bytes that a final block ordered per lane. `commit_time` is `None` for a block of an earlier view.
    pub fn record_final_block(
        &mut self,
        now: Instant,
        ordered: impl Iterator<Item = (LaneId, u64)>,
        commit_time: Option<Duration>,
        block_interval: Duration,
        members: MemberSet,
    ) {
        // A stall is no decline of the load.
        let elapsed = (now - std::mem::replace(&mut self.recorded_at, now))
            .min(block_interval.mul_f64(MAX_INTERVAL_STRETCH));
        if let Some(commit_time) = commit_time {
            self.controller.record_commit(commit_time, elapsed, (now + PEAK_LIFETIME) - self.limiting_until);
        }
        let decay = (-elapsed.div_duration_f64(RATE_DURATION)).exp();
        self.lanes.iter_mut().for_each(|load| load.mean_rate *= decay);
        for (lane, bytes) in ordered {
            self.lanes[lane.to_index()].mean_rate += bytes as f64 / RATE_DURATION.as_secs_f64();
        }
        let is_limiting = self.is_limiting(now);
        let get_member_rate = |member| {
            LaneId::both_of(member).iter().map(|lane| self.lanes[lane.to_index()].mean_rate as u64).sum()
        };
        let median_rate =
            select_largest(members.iter().map(get_member_rate), members.len().div_ceil(2)).unwrap_or(0);
        for load in &mut self.lanes {
            if now >= load.frozen_until {
                load.unlimited_rates = (load.mean_rate, median_rate);
            }
            let (rate, earlier_median_rate) = load.unlimited_rates;
            load.established_rate = rate * (median_rate as f64 / earlier_median_rate.max(1) as f64).max(1.0);
            if !is_limiting || load.mean_rate < load.uncontested_rate {
                load.uncontested_rate = load.mean_rate;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{ReplicaId, testing::TestGroup};

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);
    const FLOOR_BYTES: u64 = 426_666;

    fn to_demands(sizes: impl IntoIterator<Item = u64>) -> Vec<(LaneId, u64)> {
        sizes
            .into_iter()
            .enumerate()
            .map(|(index, bytes)| (LaneId::main_of(ReplicaId::from_index(index)), bytes))
            .collect()
    }

    /// A leader whose blocks are final at once, with the commit time that the test names.
    struct Leader {
        membership: std::sync::Arc<Membership>,
        budget: Budget,
        now: Instant,
    }

    impl Leader {
        fn new() -> Self {
            Self { membership: TestGroup::new(13).membership, budget: Budget::default(), now: Instant(0) }
        }

        fn plan_block(&mut self, sizes: impl IntoIterator<Item = u64>, interval: Duration) -> Allowance {
            let timing = BlockTiming {
                now: self.now,
                interval,
                base_interval: INTERVAL,
                pipeline_age: Duration::ZERO,
            };
            self.budget.plan_block(&to_demands(sizes), timing, &self.membership)
        }

        /// Orders `sizes` in each of `count` blocks. The lanes from `first_waiting_index` on have more.
        fn run_blocks(&mut self, count: usize, sizes: &[u64], first_waiting_index: usize, commit_ms: u64) {
            let ordered = to_demands(sizes.iter().copied());
            for _ in 0..count {
                self.now = self.now + INTERVAL;
                (ordered.iter().skip(first_waiting_index))
                    .for_each(|(lane, _)| self.budget.record_waiting(self.now, Some(*lane)));
                let commit_time = Some(Duration::from_millis(commit_ms));
                self.budget.record_final_block(
                    self.now,
                    ordered.iter().copied(),
                    commit_time,
                    INTERVAL,
                    self.membership.members,
                );
            }
        }
    }

    #[test]
    fn broad_load_raises_the_budget_at_once_and_filler_does_not() {
        let filler = [2_000_000; 4].into_iter().chain([2_000; 9]);
        assert_eq!(Leader::new().plan_block(filler, INTERVAL).total_bytes, FLOOR_BYTES);
        assert_eq!(Leader::new().plan_block([100_000; 13], INTERVAL).total_bytes, 1_280_000);
    }

    #[test]
    fn slow_commits_shrink_only_the_load_that_is_new() {
        let (mut leader, honest) = (Leader::new(), [60_000, 2_000, 2_000]);
        let demands = || honest.into_iter().chain([2_000_000; 4]);
        leader.run_blocks(250, &honest, 3, 150);
        // Filler that was served for a long time has established nothing.
        let served = [60_000, 2_000, 2_000, 90_000, 90_000, 90_000, 90_000];
        leader.run_blocks(1_000, &served, 3, 150);
        leader.run_blocks(50, &served, 3, 250);
        let allowance = leader.plan_block(demands(), INTERVAL);
        assert_eq!(allowance.light_bytes, [60_000, 2_000, 2_000, 0, 0, 0, 0]);
        assert_eq!(allowance.total_bytes, 64_000 + FLOOR_BYTES / MIN_SPARE_DIVISOR);
        assert_eq!(leader.plan_block(demands(), 5 * INTERVAL).total_bytes, allowance.total_bytes);
        // A lane that has fallen behind gets more than its rate, or it would never catch up.
        let delayed = [600_000].into_iter().chain([2_000_000; 6]);
        assert!(leader.plan_block(delayed, INTERVAL).light_bytes[0] > 120_000);
        assert_eq!(leader.plan_block([250_000; 13], INTERVAL).total_bytes, 1_280_000);
        leader.run_blocks(40, &served, 3, 150);
        assert!(leader.plan_block(demands(), INTERVAL).total_bytes >= FLOOR_BYTES);
    }

    #[test]
    fn skewed_burst_is_served_while_commits_are_slow_and_filler_gains_little_from_it() {
        let (mut leader, honest) =
            (Leader::new(), [30_000, 15_000, 10_000, 7_000, 6_000, 5_000, 4_000, 4_000, 3_000]);
        leader.run_blocks(500, &honest, 9, 150);
        leader.run_blocks(50, &honest, 9, 250);
        let burst = honest.map(|bytes| 10 * bytes);
        assert_eq!(leader.plan_block(burst, INTERVAL).light_bytes, burst);
        let demands = honest.map(|bytes| 4 * bytes).into_iter().chain([2_000_000; 4]);
        let total_bytes = leader.plan_block(demands, INTERVAL).total_bytes;
        assert!(total_bytes < 4 * honest.iter().sum::<u64>() + 70_000, "total_bytes={total_bytes}");
    }

    #[test]
    fn lane_that_waits_during_a_burst_grows_with_the_median_member() {
        let mut leader = Leader::new();
        let get_sizes = |factor: u64| [vec![2_000 * factor; 12], vec![20_000 * factor]].concat();
        leader.run_blocks(500, &get_sizes(1), 13, 150);
        leader.run_blocks(100, &get_sizes(7), 12, 250);
        assert_eq!(leader.plan_block(get_sizes(7), INTERVAL).light_bytes, get_sizes(7));
    }

    #[test]
    fn established_lane_bursts_alone_unless_the_group_is_overloaded() {
        let mut leader = Leader::new();
        leader.run_blocks(500, &[20_000], 1, 150);
        leader.run_blocks(50, &[20_000], 1, 250);
        assert_eq!(leader.plan_block([200_000], INTERVAL).light_bytes, [200_000]);
        assert!(leader.plan_block([200_000], 2 * INTERVAL).light_bytes[0] <= 125_000);
        // What it is served meanwhile establishes nothing.
        leader.run_blocks(20, &[100_000], 1, 250);
        assert!(leader.plan_block([200_000], INTERVAL).light_bytes[0] <= 31_000);
    }

    #[test]
    fn lane_cannot_keep_a_multiple_of_its_established_rate() {
        let mut leader = Leader::new();
        leader.run_blocks(500, &[50_000], 1, 150);
        leader.run_blocks(10, &[150_000], 0, 150);
        assert!(leader.plan_block([2_000_000], INTERVAL).light_bytes[0] > 140_000);
        leader.run_blocks(40, &[150_000], 0, 150);
        assert!((70_000..=75_000).contains(&leader.plan_block([2_000_000], INTERVAL).light_bytes[0]));
    }
}
