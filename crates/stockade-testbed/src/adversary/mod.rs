//! Hostile members: a real replica with a real member key, behind strategies that rewrite its traffic.
//!
//! The strategies are sans-I/O, so the same code runs as a process and in the deterministic simulator.

mod collusion;
mod context;
mod link;
pub mod plan;
mod process;
mod schedule;
mod strategies;
mod wrapper;

use std::collections::BTreeMap;

use crate::scenario::Scenario;
use plan::AdversaryResult;
pub use process::{AdversaryArguments, run_adversary};
pub use schedule::validate_strategy;
pub use strategies::{AddedDistance, list_false_distances};
pub use wrapper::{Adversary, SharedResult};

/// Returns the index in `hostile.strategies` of each strategy that was not carried out. Any makes a run invalid.
pub fn find_missing_strategies<'a>(
    scenario: &Scenario,
    results: impl IntoIterator<Item = &'a AdversaryResult>,
) -> Vec<usize> {
    let mut shares = BTreeMap::<usize, f64>::new();
    for (&index, share) in results.into_iter().flat_map(|result| &result.execution_shares) {
        *shares.entry(index).or_default() += share;
    }
    let planned = scenario.get_strategies().iter().enumerate().filter(|(_, strategy)| !strategy.is_silent());
    planned
        .zip(0..)
        .filter(|(_, plan_index)| shares.get(plan_index).is_none_or(|&share| share < 1.0))
        .map(|((index, _), _)| index)
        .collect()
}
