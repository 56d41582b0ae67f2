//! Complaint tallies, sanctions and membership changes. No I/O.
//!
//! [`Governance`] is a deterministic function of the final blocks, so all correct replicas reach the same
//! sanctions and the same next epoch at the same height. [`Reporter`] is one replica's outbox of records.
//!
//! In a group of four, complaints from two members disconnect a third:
//!
//! ```
//! use std::sync::Arc;
//!
//! use stockade_accountability::{Governance, Reporter};
//! use stockade_types::{testing::TestGroup, *};
//!
//! let (group, accused) = (TestGroup::new(4), ReplicaId::from_index(3));
//! let mut governance = Arc::new(Governance::new(&group.membership));
//! let now = Now { instant: Instant(1_000_000), unix_ms: 1_900_000_000_000 };
//! for index in 0..2 {
//!     assert!(!governance.get_disconnected().contains(accused));
//!     let (accuser, mut reporter) = (ReplicaId::from_index(index), Reporter::default());
//!     reporter.report_misbehavior(now, accused, Reason::InvalidSignature);
//!     let record = reporter.poll_record(now, &governance, &group.epochs, accuser, &group.keys[index]).unwrap();
//! #   let header = BlockHeader {
//! #       format_version: FORMAT_VERSION, group_id: group.membership.group_id, epoch: 0, view: 0,
//! #       height: index as u64 + 1, parent: Digest::ZERO, timestamp_ms: now.unix_ms, backlog_bytes: 0,
//! #       cut: Vec::new(), next_epoch: None,
//! #   };
//!     // `header` is that of the final block that orders the record.
//!     Governance::apply_block(&mut governance, &group.epochs, &header, &[(accuser, record)]);
//! }
//! assert!(governance.get_disconnected().contains(accused));
//! ```

mod admission;
mod changes;
mod encoding;
mod governance;
mod join_requests;
mod rate_limit;
mod record_error;
mod rejoin_quota;
mod report;
mod reporter;
mod sanctions;
mod schedule;

pub use changes::{ChangeError, apply_changes};
pub use governance::Governance;
pub use record_error::RecordError;
pub use report::{
    AdoptedProposal, ComplaintReport, ComplaintTally, EvidenceReport, MemberState, MemberStatus,
    PendingProposal, ProofReport, ProposalReport, SanctionReport, SanctionSummary,
};
pub use reporter::Reporter;
pub use schedule::PROPOSAL_INTERVAL_MS;
