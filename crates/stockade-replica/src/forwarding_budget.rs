//! Limits the shards that a member forwards for the owners of dispersed lanes.
//!
//! Invariant: an owner whose runs are restored, and average [`EARNED_RUN_BYTES`], never depends on the runs that other
//! owners can spend. Bytes need lane credit, so spending those of others takes as much ordered data.
//! Memory: O(1) per member.

use std::collections::BTreeMap;

use stockade_gossip::TokenBucket;
use stockade_types::{Instant, ReplicaId};

/// Runs per second of all owners together, and of each owner beyond that. A run costs a frame per member.
const SHARED_RUNS_PER_S: u64 = 60;
const GUARANTEED_RUNS_PER_S: u64 = 3;
/// Each restored amount of this size pays for one more run of its owner.
const EARNED_RUN_BYTES: u64 = 12 << 10;
const MAX_EARNED_BYTES: u64 = 32 * EARNED_RUN_BYTES;
/// Covers the shards of two of the largest messages.
const BURST_BYTES: u64 = 8 << 20;

#[derive(Debug)]
struct Share {
    bytes: TokenBucket,
    runs: TokenBucket,
}

impl Share {
    fn new(bytes_per_s: u64, runs_per_s: u64) -> Self {
        Self {
            bytes: TokenBucket::new(bytes_per_s, BURST_BYTES.max(bytes_per_s.saturating_mul(2))),
            runs: TokenBucket::new(runs_per_s, (runs_per_s / 2).max(16)),
        }
    }
}

#[derive(Debug)]
pub(crate) struct ForwardingBudget {
    /// Half of the uplink, for any owner.
    shared: Share,
    /// A quarter of the uplink in equal parts, which other owners cannot spend, and each owner's earned bytes.
    owners: BTreeMap<ReplicaId, (Share, u64)>,
    guaranteed_bytes_per_s: u64,
}

impl ForwardingBudget {
    pub fn new(uplink_bytes_per_s: u64, member_count: usize) -> Self {
        Self {
            shared: Share::new(uplink_bytes_per_s / 2, SHARED_RUNS_PER_S),
            owners: BTreeMap::new(),
            guaranteed_bytes_per_s: uplink_bytes_per_s / 4 / member_count as u64,
        }
    }

    /// Returns whether a run of `owner`, whose forwarded shards total `size_bytes`, is within the budget.
    pub fn try_charge_run(&mut self, now: Instant, owner: ReplicaId, size_bytes: u64) -> bool {
        let (own, earned_bytes) = (self.owners.entry(owner))
            .or_insert_with(|| (Share::new(self.guaranteed_bytes_per_s, GUARANTEED_RUNS_PER_S), 0));
        let is_earned = *earned_bytes >= EARNED_RUN_BYTES;
        *earned_bytes -= if is_earned { EARNED_RUN_BYTES } else { 0 };
        (is_earned || self.shared.runs.try_consume(now, 1) || own.runs.try_consume(now, 1))
            && (self.shared.bytes.try_consume(now, size_bytes) || own.bytes.try_consume(now, size_bytes))
    }

    pub fn record_restored_run(&mut self, owner: ReplicaId, run_bytes: u64) {
        if let Some((_, earned_bytes)) = self.owners.get_mut(&owner) {
            *earned_bytes = (*earned_bytes + run_bytes).min(MAX_EARNED_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn owner_with_restored_runs_is_served_while_another_spends_the_shared_runs() {
        let [honest, hostile] = [0, 1].map(ReplicaId::from_index);
        let mut budget = ForwardingBudget::new(37_500_000, 40);
        let mut hostile_run_count = 0;
        for now in (0..500).map(|step| Instant(step * 20_000)) {
            while budget.try_charge_run(now, hostile, 78) {
                hostile_run_count += 1;
            }
            assert!(budget.try_charge_run(now, honest, 70_000), "{now:?}");
            budget.record_restored_run(honest, 40_000);
        }
        assert!(hostile_run_count < 700, "{hostile_run_count}");
    }
}
