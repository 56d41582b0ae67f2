//! Tests of the `stockade` binary with real processes, sockets and files on loopback.

mod api_limits;
mod bad_input;
mod dev;
mod faults;
mod harness;
mod logging;
mod membership;
mod messages;
mod operations;
mod recovery;
mod safe_operations;
mod setup;
