//! Complaint tallies, sanctions and membership changes. No I/O.
//!
//! [`Governance`] is a deterministic function of the final blocks, so all correct replicas reach the same
//! sanctions and the same next epoch at the same height. [`Reporter`] is one replica's outbox of records.

mod admission;
mod changes;
mod governance;
mod rate_limit;
mod report;
mod reporter;
mod sanctions;
mod schedule;

pub use admission::RecordError;
pub use changes::{ChangeError, apply_changes};
pub use governance::Governance;
pub use report::*;
pub use reporter::Reporter;
pub use schedule::PROPOSAL_INTERVAL_MS;
