//! Recoveries from constructed disks. `crates/stockade/tests/processes/disaster.rs` uses running groups.

mod backups;
mod file_faults;
mod fixture;
mod gaps;
mod imports;
mod merges;
mod other_histories;
mod plans;
mod random_merges;
