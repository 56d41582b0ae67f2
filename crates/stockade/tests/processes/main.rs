//! Tests of the `stockade` binary with real processes, sockets and files on loopback.

mod api_limits;
mod backup_ranges;
mod bad_input;
mod damaged_history;
mod data_directories;
mod dev;
mod diagnosis;
mod disaster;
mod discarded_disk;
mod faults;
mod fleet;
mod harness;
mod health;
mod learner;
mod logging;
mod membership;
mod messages;
mod mixed_roles;
mod operations;
mod read_lease;
mod recovery;
mod removed_pair;
mod retention;
mod retired_keys;
mod safe_operations;
mod setup;
