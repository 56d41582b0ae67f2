//! A seeded, deterministic simulator that drives the production replica, and a model checker for its voting rules.
//!
//! [`Simulation`] runs a scripted execution, [`Scenario`] derives a random one from a seed, and
//! [`measure_latency`] measures a fixed setting. Every invariant is checked after every step.

pub mod adversaries;
mod checkers;
mod clients;
mod config;
mod cpu;
mod damage;
mod disk;
mod disk_faults;
mod driver;
mod event;
mod fault;
pub mod fuzzing;
mod latency;
mod links;
pub mod model;
mod network;
mod operator;
mod recovery;
mod scenario;
mod simulation;
mod snapshots;
mod sweep;

pub use checkers::{Invariant, Violation};
pub use clients::{Completion, Reply};
pub(crate) use config::draw_duration;
pub use config::{Config, DiskConfig, HostId, LoadConfig, NetworkConfig, RetentionConfig, WrapperFactory};
pub use cpu::{CpuUsage, SlowHost};
pub use disk::Disk;
pub use disk_faults::{DiskFault, FIRST_DISK_FAULT_SEED};
pub use driver::START_UNIX_MS;
pub use fault::{Fault, FrameKind};
pub use latency::{LatencyReport, Percentiles, measure_latency};
pub use network::Envelope;
pub use operator::MembershipChange;
pub use scenario::{FIRST_FULL_HOST_SEED, Outcome, Scenario};
pub use simulation::Simulation;
pub use sweep::{SweepReport, check_seed, sweep_seeds};
