//! Finds the members whose lanes use up the group's capacity, and those that refuse load for lack of it.
//!
//! Valid filler cannot be told from a client's load, so this names who is heavy while the median member is not.

use std::collections::BTreeMap;

use stockade_types::{Membership, ReplicaId};

use super::{Views, select_attested};

/// The leader's budget is this many times the load of `n` median members, and at least the capacity divided by it.
const BUDGET_FACTOR: u64 = 3;

/// Returns the bytes per second of block time that `f + 1` members have seen ordered from each member's lanes.
pub(super) fn measure_ordered_rates(
    membership: &Membership,
    before: &Views,
    after: &Views,
) -> BTreeMap<ReplicaId, u64> {
    let measure_rate = |member| {
        let rates = after.iter().filter_map(|(observer, new)| {
            let old = before.get(observer)?;
            let bytes = new.get_ordered_bytes(member)?.saturating_sub(old.get_ordered_bytes(member)?);
            let elapsed_ms = new.status.block_timestamp_ms.saturating_sub(old.status.block_timestamp_ms);
            bytes.saturating_mul(1000).checked_div(elapsed_ms)
        });
        (member, select_attested(rates, membership.thresholds.one_honest).unwrap_or(0))
    };
    membership.members.iter().map(measure_rate).collect()
}

/// Returns the submissions per second that each ready member says it refuses as busy, if there are any.
pub(super) fn measure_busy_rates(before: &Views, after: &Views) -> BTreeMap<ReplicaId, u64> {
    let rates = after.iter().filter(|(_, view)| view.status.is_ready).filter_map(|(&member, new)| {
        let old = before.get(&member).filter(|view| view.status.is_ready)?;
        let elapsed_ms = new.status.block_timestamp_ms.saturating_sub(old.status.block_timestamp_ms);
        let rate =
            new.busy_count.saturating_sub(old.busy_count).saturating_mul(1000).checked_div(elapsed_ms)?;
        (rate > 0).then_some((member, rate))
    });
    rates.collect()
}

pub(super) fn sum_rates(rates: &BTreeMap<ReplicaId, u64>) -> u64 {
    rates.values().fold(0, |sum, &rate| sum.saturating_add(rate))
}

/// The budget is divided max-min fairly, so the lanes that it limits all have about the highest rate.
pub(super) fn list_fillers(membership: &Membership, rates: &BTreeMap<ReplicaId, u64>) -> Vec<ReplicaId> {
    let member_count = rates.len();
    let [highest, median] =
        [1, member_count.div_ceil(2)].map(|rank| select_attested(rates.values().copied(), rank).unwrap_or(0));
    let total = sum_rates(rates);
    // Slow hosts order less than the smallest budget, so half of it counts as used up. A load with Zipf exponent 1 uses
    // at most 3/4 of the budget that its own median earns.
    let uses_smallest_budget = total >= membership.epoch.parameters.capacity_bytes_per_s / BUDGET_FACTOR / 2;
    let uses_earned_budget = total >= median.saturating_mul(BUDGET_FACTOR * member_count as u64) / 5 * 4;
    let fillers =
        rates.iter().filter(|&(_, &rate)| uses_smallest_budget && uses_earned_budget && rate > highest / 2);
    fillers.map(|(&member, _)| member).collect()
}
