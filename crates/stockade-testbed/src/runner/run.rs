//! What the groups of one run share.

use super::{disk, network::EmulatedNetwork, options::RunOptions};
use crate::{measurements::RunKind, scenario::Scenario};

/// What all groups of a run share.
pub(super) struct Run {
    pub scenario: Scenario,
    pub kind: RunKind,
    pub options: RunOptions,
    pub bin_edges_s: Vec<u64>,
    pub directory: disk::WorkDirectory,
    pub network: Option<EmulatedNetwork>,
    /// Whether this host joins a fleet run whose load has already started.
    pub is_resumed: bool,
}

/// Returns the time from the start of a fleet run's load until its replicas are stopped.
pub fn get_fleet_end_s(scenario: &Scenario) -> f64 {
    scenario.duration_s + scenario.load.timeout_s + scenario.settle_s
}
