//! The contract between the runner and `stockade-testbed adversary --config CONFIG --plan PLAN --result RESULT`.
//!
//! The runner starts one adversary per hostile member together with the honest replicas, with the configuration
//! file that an honest replica would get. The adversary behaves correctly outside its strategies' intervals. On
//! SIGTERM it writes an [`AdversaryResult`] as JSON and exits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stockade_types::ReplicaId;

/// The strategy that sends nothing. The runner implements it, and no plan contains it.
pub const SILENT_STRATEGY: &str = "silent";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdversaryPlan {
    pub seed: u64,
    /// The time at which the load starts. `start_s` and `end_s` count from it.
    pub start_unix_ms: u64,
    /// All hostile members of the group, this one included, in ascending order.
    pub colluders: Vec<ReplicaId>,
    /// Strategies with overlapping intervals are combined.
    pub strategies: Vec<PlannedStrategy>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdversaryResult {
    /// By index in [`AdversaryPlan::strategies`]. A strategy was carried out if the members' shares sum to 1 or more.
    pub execution_shares: BTreeMap<usize, f64>,
    /// What the member achieved, such as `adverts_per_s` or `stalled_fetch_count`. The report sums each counter.
    pub counters: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedStrategy {
    pub name: String,
    pub start_s: f64,
    pub end_s: f64,
    /// The honest members at which the strategy is aimed; all of them unless the scenario selects some.
    pub targets: Vec<ReplicaId>,
    /// Whether the member keeps voting during the interval.
    pub votes: bool,
    /// Specific to the strategy, which must reject unknown keys.
    pub parameters: serde_json::Map<String, serde_json::Value>,
}
