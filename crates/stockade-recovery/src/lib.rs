//! Backups, and the offline recovery of a group that has lost more than `f` disks. `docs/recovery.md` is the runbook.
//!
//! A recovery does offline what the group would do online, so replicas and clients need no special case:
//!
//! 1. [`create_plan`] selects the longest certified log among [`Backup`]s, and the highest prepared chain above it.
//!    [`merge_backups`] first adds the proven blocks of every other backup to that log.
//! 2. A quorum approves an operator change that gives every member a new incarnation ([`sign_plan`]).
//! 3. A quorum signs commit votes for the block that closes the epoch, and thereby gives up its signing state.
//! 4. [`apply_plan`] appends those blocks to each member's log, and lets the disk vote in the new epoch.

#![warn(missing_docs)]

mod apply;
mod backup;
mod block_check;
mod chain_state;
mod contents;
mod document;
mod error;
mod executor;
mod final_prefix;
mod import;
mod locked_disk;
mod member;
mod merge;
mod output_directory;
mod plan;
mod proven_log;
mod rebuild;
mod recovery;
mod report;
mod restore;
mod results;
mod sign;
mod snapshots;
mod state_check;
mod state_selection;
mod stateless_backup;
mod tail;
#[cfg(test)]
mod tests;
mod truncation;
mod unverified;
mod verification;

pub use apply::{ApplyOutcome, apply_plan, apply_plan_with_report};
pub use backup::{Backup, create_backup, create_follower_backup};
pub use contents::{ContentReport, describe_losses};
pub use document::replace_file;
pub use error::UnverifiedPart;
pub use error::{BackupPart, RecoveryError};
pub use executor::LogExecutor;
pub use member::{LocalMember, adopt_key, list_unreadable_heights, read_held_ranges};
pub use merge::{merge_backups, merge_with_stateless_backups};
pub use output_directory::{mark_backup_complete, mark_backup_incomplete};
pub use plan::{Plan, PlanOptions, create_plan, select_backup};
pub use recovery::{Recovery, RecoveryReport, Round, RoundKind};
pub use report::BackupReport;
pub use restore::{
    RestoreReport, restore_backup, restore_stateless_backup, restore_trusted_backup, restore_with_policy,
};
pub use results::{ResultReport, StoredLog};
pub use sign::sign_plan;
pub use stateless_backup::{OpenedBackup, StatelessBackup};
pub use unverified::UnverifiedPolicy;
