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

pub use process::{AdversaryArguments, run_adversary};
pub use schedule::validate_strategy;
pub use strategies::{AddedDistance, list_false_distances};
pub use wrapper::{Adversary, SharedResult};
