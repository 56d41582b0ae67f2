//! The service contract, snapshots and artifacts, on groups with real sockets and disks.

mod artifacts;
mod embedded;
mod harness;
mod processes;
mod state_sync;
