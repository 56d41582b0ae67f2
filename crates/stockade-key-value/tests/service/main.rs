//! The service contract, snapshots and artifacts, on groups with real sockets and disks.

mod admission;
mod artifacts;
mod contradictions;
mod counter;
mod crash_model;
mod divergence;
mod embedded;
mod fetched_results;
mod followers;
mod forged_signatures;
mod harness;
mod initial_state;
mod processes;
mod read_lease;
mod results;
mod retention;
mod slow_snapshots;
mod slow_subscribers;
mod snapshot_calls;
mod state_sync;
