//! Finds the members whose lanes use up the group's limit, and those that refuse load for lack of it.
//!
//! Valid filler cannot be told from a client's load, so this names who is heavy while the median member is not.

use std::{cmp::Reverse, collections::BTreeMap};

use stockade_consensus::compute_limit;
use stockade_types::{Membership, ReplicaId};

use super::{Views, select_attested};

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

/// Returns the members that have clearly more than an equal share, if the lanes use up the limit that their rates imply,
/// or the lower one that the members state.
pub(super) fn list_fillers(
    membership: &Membership,
    rates: &BTreeMap<ReplicaId, u64>,
    views: &Views,
) -> Vec<ReplicaId> {
    let total_rate = sum_rates(rates);
    let stated_limits = views.values().filter_map(|view| view.status.limit_bytes_per_s.map(Reverse));
    let stated_limit =
        select_attested(stated_limits, membership.thresholds.one_honest).map_or(u64::MAX, |limit| limit.0);
    // Slow hosts order less than the limit.
    let is_used_up =
        total_rate >= compute_limit(rates.values().copied(), membership).min(stated_limit) / 5 * 4;
    let heavy =
        rates.iter().filter(|&(_, &rate)| is_used_up && rate / 6 * 5 > total_rate / rates.len() as u64);
    heavy.map(|(&member, _)| member).collect()
}
