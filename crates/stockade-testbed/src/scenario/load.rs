//! The `[load]` table: an open-loop workload for each group.

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use stockade_types::MAX_PAYLOAD_BYTES;

use super::Selection;
use crate::range_check::check_range;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// Mean of the Poisson arrivals.
    pub rate_per_s: f64,
    pub phases: Vec<LoadPhase>,
    pub sizes: Vec<PayloadSize>,
    pub entries: Selection,
    /// Zipf exponent of the entry replicas' shares; 0 is uniform.
    pub entry_skew: f64,
    /// Each client has its own connections and verifies its own receipts.
    pub client_count: usize,
    /// Whether each entry replica has a client of its own, as on an inventory. It replaces `client_count`.
    pub has_client_per_entry: bool,
    /// Zipf exponent of the clients' shares.
    pub client_skew: f64,
    /// Share of the messages that are also sent to a second replica.
    pub duplicate_percent: f64,
    /// Whether attempts at another replica than the entry replica, and their results, are delayed by the link between the two.
    pub charges_failover: bool,
    /// A client gives a message up after this time. The message expires after three quarters of it.
    pub timeout_s: f64,
    /// Payload that is saved before the run starts.
    pub preload_bytes: u64,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            rate_per_s: 4000.0,
            phases: Vec::new(),
            sizes: vec![PayloadSize { bytes: 512, weight: 1.0 }],
            entries: Selection::get_honest(),
            entry_skew: 1.0,
            client_count: 1,
            has_client_per_entry: false,
            client_skew: 1.0,
            duplicate_percent: 0.0,
            charges_failover: true,
            timeout_s: 30.0,
            preload_bytes: 0,
        }
    }
}

/// Multiplies the rate during an interval. Where phases overlap, so do their multipliers.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoadPhase {
    pub start_s: f64,
    pub end_s: f64,
    pub rate_multiplier: f64,
    /// Declares the rate to be beyond the group's capacity, so that the phase is treated like a fault.
    #[serde(default)]
    pub overload: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayloadSize {
    pub bytes: usize,
    pub weight: f64,
}

impl Load {
    /// Returns the rate at `time_s`, and the next time at which it changes.
    pub fn get_rate_at(&self, time_s: f64) -> (f64, f64) {
        let active_phases = self.phases.iter().filter(|phase| (phase.start_s..phase.end_s).contains(&time_s));
        let edges_s = self.phases.iter().flat_map(|phase| [phase.start_s, phase.end_s]);
        (
            self.rate_per_s * active_phases.map(|phase| phase.rate_multiplier).product::<f64>(),
            edges_s.filter(|&edge_s| edge_s > time_s).fold(f64::INFINITY, f64::min),
        )
    }

    pub(super) fn validate(&self) -> anyhow::Result<()> {
        check_range("load.rate_per_s", self.rate_per_s, 0.1, 1e7)?;
        check_range("load.entry_skew", self.entry_skew, 0.0, 20.0)?;
        check_range("load.client_count", self.client_count as f64, 1.0, 1024.0)?;
        check_range("load.client_skew", self.client_skew, 0.0, 20.0)?;
        check_range("load.duplicate_percent", self.duplicate_percent, 0.0, 100.0)?;
        check_range("load.timeout_s", self.timeout_s, 1.0, 3600.0)?;
        ensure!(!self.sizes.is_empty(), "load.sizes is empty");
        for size in &self.sizes {
            check_range("load.sizes.bytes", size.bytes as f64, 0.0, MAX_PAYLOAD_BYTES as f64)?;
            check_range("load.sizes.weight", size.weight, 1e-12, 1e12)?;
        }
        (self.phases.iter())
            .try_for_each(|phase| check_range("load.phases.rate_multiplier", phase.rate_multiplier, 0.0, 1e4))
    }
}
