//! Scripted executions, a quick set of random seeds, and the model check.
//!
//! Every test also runs under all checkers of the simulator, so each `?` asserts their invariants.

mod accountability;
mod checkers;
mod drain;
mod epochs;
mod hostile_lane;
mod hostile_leader;
mod model;
mod power_loss;
mod script;
mod view_change;
