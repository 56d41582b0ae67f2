//! Decides how many bytes the leader's next block may carry.
//!
//! Invariants:
//! - `f` members cannot raise the budget above its floor, because it follows the demand of the median member.
//! - While commits are slow, only new load at a minority shrinks. A lane that asks for about what the group has been
//!   carrying for it is served first, so filler gets what the hosts can spare.
//!
//! Memory: one value per member and per lane.

use std::time::Duration;

use stockade_types::{LaneId, MAX_BATCH_BODY_BYTES, MAX_LANES, MAX_MEMBERS, Membership, Parameters};

use crate::{get_max_payload_bytes, select_largest, tuning::*};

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

#[derive(Debug)]
pub(crate) struct Budget {
    /// Each member's mean demand per block. Clients that get `busy` use the entry replicas in turn.
    mean_demands: [u64; MAX_MEMBERS],
    /// Each lane's mean bytes per second while commits were normal.
    carried_rates: [f64; MAX_LANES],
    /// The fraction of the budget that is open to lanes beyond their carried rates.
    spare_fraction: f64,
}

impl Default for Budget {
    fn default() -> Self {
        Self { mean_demands: [0; MAX_MEMBERS], carried_rates: [0.0; MAX_LANES], spare_fraction: 1.0 }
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

/// Returns the bytes that the median member's demand justifies for the whole group, with room for skew.
fn compute_broad_bytes(member_demands: [u64; MAX_MEMBERS], member_count: usize) -> u64 {
    BUDGET_FACTOR
        * member_count as u64
        * select_largest(member_demands, member_count.div_ceil(2)).unwrap_or(0)
}

impl Budget {
    /// Returns the allowance of a block that follows its parent after `interval`. `demands` are the waiting bytes.
    pub fn plan_block(
        &mut self,
        demands: &[(LaneId, u64)],
        interval: Duration,
        membership: &Membership,
    ) -> Allowance {
        let (parameters, member_count) = (&membership.epoch.parameters, membership.thresholds.member_count);
        let to_bytes = |bytes_per_s: f64| (bytes_per_s * interval.as_secs_f64()) as u64;
        let capacity_bytes = to_bytes(parameters.capacity_bytes_per_s as f64);
        let mut member_demands = sum_by_member(demands);
        for (mean, demand) in self.mean_demands.iter_mut().zip(&mut member_demands) {
            *mean = (*mean * (DEMAND_BLOCKS - 1) + (*demand).min(capacity_bytes)) / DEMAND_BLOCKS;
            *demand = (*mean).max(*demand);
        }
        let budget_bytes = compute_broad_bytes(member_demands, member_count)
            .clamp(to_bytes(get_min_budget_rate(parameters) as f64), capacity_bytes)
            .min(get_max_payload_bytes(parameters));

        // A low capacity is not shrunk further than the default one is.
        let min_spare_bytes =
            to_bytes((get_min_budget_rate(&Parameters::default()) / MIN_SPARE_DIVISOR) as f64);
        // Steady lanes leave a third of the budget, so that lanes which came first cannot shut out the others.
        let (mut light_bytes, mut steady_bytes) = (vec![0; demands.len()], 0);
        let mut smallest_first: Vec<_> = demands.iter().enumerate().collect();
        smallest_first.sort_by_key(|(_, demand)| demand.1);
        for (index, &(lane, bytes)) in smallest_first {
            // An owner that answers busy keeps its backlog short, and can clear it at a multiple of its rate.
            let rate = self.carried_rates[lane.to_index()];
            if bytes <= (rate * STEADY_BACKLOG.as_secs_f64()) as u64 + 2 * MAX_BATCH_BODY_BYTES as u64 {
                let room_bytes = budget_bytes - budget_bytes / BUDGET_FACTOR - steady_bytes;
                light_bytes[index] = bytes.min(BUDGET_FACTOR * to_bytes(rate)).min(room_bytes);
                steady_bytes += light_bytes[index];
            }
        }
        let remainders: Vec<_> =
            demands.iter().zip(&light_bytes).map(|(&(lane, bytes), light)| (lane, bytes - light)).collect();
        // New load at most members is a burst of the clients, which `f` members cannot imitate.
        let spare_bytes = ((budget_bytes as f64 * self.spare_fraction) as u64)
            .max(min_spare_bytes)
            .max(compute_broad_bytes(sum_by_member(&remainders), member_count))
            .min(budget_bytes - steady_bytes);
        let share_bytes =
            compute_fair_share(remainders.iter().map(|(_, bytes)| *bytes).collect(), spare_bytes);
        for (light_bytes, &(_, bytes)) in light_bytes.iter_mut().zip(demands) {
            if bytes - *light_bytes <= share_bytes {
                *light_bytes = bytes;
            }
        }
        Allowance { total_bytes: steady_bytes + spare_bytes, light_bytes }
    }

    /// Returns whether new load gets no more than its least fraction.
    pub fn is_at_minimum(&self) -> bool {
        self.spare_fraction <= 1.0 / MIN_SPARE_DIVISOR as f64
    }

    /// Records the bytes that a block carried per lane, and whether more were waiting. `slowdown` is the time of
    /// commits as a multiple of what is normal.
    pub fn record_block(
        &mut self,
        carried: &[(LaneId, u64)],
        interval: Duration,
        is_limiting: bool,
        slowdown: f64,
    ) {
        // Unused room returns slowly, so that filler gains little by pausing.
        let is_congested = slowdown > 1.0;
        let factor = if is_congested {
            1.0 / slowdown
        } else if is_limiting {
            1.2
        } else {
            1.02
        };
        let factor = factor.powf(interval.div_duration_f64(CONGESTION_DELAY));
        self.spare_fraction = (self.spare_fraction * factor).clamp(1.0 / MIN_SPARE_DIVISOR as f64, 1.0);
        if !is_congested {
            let weight = interval.div_duration_f64(CARRIED_RATE_DURATION).min(1.0);
            self.carried_rates.iter_mut().for_each(|rate| *rate *= 1.0 - weight);
            carried.iter().for_each(|&(lane, bytes)| {
                self.carried_rates[lane.to_index()] += weight * bytes as f64 / interval.as_secs_f64()
            });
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

    #[test]
    fn broad_load_raises_the_budget_at_once_and_filler_does_not() {
        let membership = TestGroup::new(13).membership;
        let plan_block =
            |demands: &[_]| Budget::default().plan_block(demands, INTERVAL, &membership).total_bytes;
        assert_eq!(plan_block(&to_demands([2_000_000; 4].into_iter().chain([2_000; 9]))), FLOOR_BYTES);
        assert_eq!(plan_block(&to_demands([70_000; 13])), 1_280_000);
    }

    #[test]
    fn slow_commits_shrink_only_the_load_that_is_new() {
        let (membership, mut budget) = (TestGroup::new(13).membership, Budget::default());
        let honest = [60_000, 2_000, 2_000];
        (0..250).for_each(|_| budget.record_block(&to_demands(honest), INTERVAL, false, 0.8));
        let demands = to_demands(honest.into_iter().chain([2_000_000; 4]));
        (0..50).for_each(|_| budget.record_block(&demands, INTERVAL, true, 1.5));
        let allowance = budget.plan_block(&demands, INTERVAL, &membership);
        assert_eq!(allowance.light_bytes, [60_000, 2_000, 2_000, 0, 0, 0, 0]);
        assert_eq!(allowance.total_bytes, 64_000 + FLOOR_BYTES / MIN_SPARE_DIVISOR);
        assert_eq!(
            budget.plan_block(&to_demands([70_000; 13]), INTERVAL, &membership).total_bytes,
            1_280_000
        );
        // A lane that has fallen behind keeps more than its rate, or it would never become light again.
        let delayed = to_demands([600_000].into_iter().chain([2_000_000; 6]));
        assert!(budget.plan_block(&delayed, INTERVAL, &membership).light_bytes[0] > 120_000);
        (0..40).for_each(|_| budget.record_block(&to_demands(honest), INTERVAL, true, 0.8));
        assert!(budget.plan_block(&demands, INTERVAL, &membership).total_bytes >= FLOOR_BYTES);
    }
}
