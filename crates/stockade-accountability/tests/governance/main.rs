//! Tests of the governance state over a simulated log, and of the outbox.

mod harness;
mod invariants;
mod joins;
mod lane_limits;
mod learners;
mod operator_changes;
mod rejoin;
mod reporter;
mod sanctions;
mod stale_approvals;
