//! The parts of a backup that its member could have edited without detection.
//!
//! Invariant: no restore, plan or application of a plan uses such a part unless the operator has allowed it.
//! Memory: one entry per snapshot, per range, and per block that lacks a batch.

use stockade_types::{HeightRanges, is_bug_planted};

use crate::{
    Backup, BackupReport, RecoveryError,
    block_check::{WholeBlock, has_unlinked_batch},
    error::UnverifiedPart,
    report::UsableSnapshot,
};

/// What a command does with an [`UnverifiedPart`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnverifiedPolicy {
    /// The command fails before it stores a block.
    Refuse,
    /// The operator trusts the backup's member.
    Allow,
}

impl UnverifiedPolicy {
    /// Fails if it refuses `parts` of `backup`.
    pub(crate) fn check_parts(self, backup: &Backup, parts: &[UnverifiedPart]) -> Result<(), RecoveryError> {
        match self {
            Self::Refuse if !parts.is_empty() && !is_bug_planted("unverified_backup_accepted") => {
                Err(RecoveryError::Unverified { directory: backup.directory.clone(), parts: parts.to_vec() })
            }
            _ => Ok(()),
        }
    }
}

/// Returns the parts for `unanchored_heights`, and for the unlinked batches of the blocks at `heights`.
pub(crate) fn list_unverified_blocks(
    heights: &HeightRanges,
    read_block: impl Fn(u64) -> Option<WholeBlock>,
    unanchored_heights: HeightRanges,
) -> Vec<UnverifiedPart> {
    let unlinked_heights: HeightRanges = (heights.iter_ranges().flatten())
        .filter(|&height| read_block(height).is_some_and(|copy| has_unlinked_batch(&copy)))
        .collect();
    let batches =
        (!unlinked_heights.is_empty()).then_some(UnverifiedPart::Batches { heights: unlinked_heights });
    let blocks =
        (!unanchored_heights.is_empty()).then_some(UnverifiedPart::Blocks { heights: unanchored_heights });
    batches.into_iter().chain(blocks).collect()
}

impl Backup {
    /// Returns the unverified batches and blocks up to the certified height.
    fn list_unverified_blocks(&self, report: &BackupReport) -> Vec<UnverifiedPart> {
        let damaged_heights = report.list_missing_heights().compute_intersection(&report.held_ranges);
        let read_block = |height| self.read_unproven_parts(height).ok();
        list_unverified_blocks(&damaged_heights, read_block, report.unanchored_ranges.clone())
    }

    /// Returns the unverified parts that a restore into an empty directory imports. It omits snapshots without signatures,
    /// so they verify no checkpoint.
    pub fn list_unverified_restore_parts(&self) -> Result<Vec<UnverifiedPart>, RecoveryError> {
        let report = self.verify()?;
        let checkpoint = (!report.is_state_verified).then_some(UnverifiedPart::Checkpoint);
        Ok(checkpoint.into_iter().chain(self.list_unverified_blocks(&report)).collect())
    }

    /// Returns the unverified parts that a recovery from this backup keeps. Each of `member_backups` must be of another member.
    pub fn list_unverified_plan_parts(
        &self,
        member_backups: &[Self],
    ) -> Result<Vec<UnverifiedPart>, RecoveryError> {
        let report = self.verify()?;
        let checkpoint = (!report.is_state_replayed).then_some(UnverifiedPart::Checkpoint);
        let snapshots = (self.list_unconfirmed_snapshots(member_backups)?.into_iter()).map(
            |UsableSnapshot { id, .. }| UnverifiedPart::Snapshot { height: id.height, digest: id.digest },
        );
        Ok(checkpoint.into_iter().chain(snapshots).chain(self.list_unverified_blocks(&report)).collect())
    }

    /// Returns whether a correct member has taken `snapshot`: it is certified, or `f + 1` of `reports` have it. Each
    /// report must be of another member's backup.
    pub(crate) fn is_snapshot_confirmed(&self, snapshot: &UsableSnapshot, reports: &[BackupReport]) -> bool {
        let has_snapshot =
            |report: &&BackupReport| report.usable_snapshots.iter().any(|other| other.id == snapshot.id);
        snapshot.is_certified
            || reports.iter().filter(has_snapshot).count() >= self.epochs.get_newest().thresholds.one_honest
    }

    /// Returns the snapshots that a recovery from this backup keeps, and that neither signatures nor `backups` confirm.
    pub(crate) fn list_unconfirmed_snapshots(
        &self,
        backups: &[Self],
    ) -> Result<Vec<UsableSnapshot>, RecoveryError> {
        let (report, reports) =
            (self.verify()?, backups.iter().map(Self::verify).collect::<Result<Vec<_>, _>>()?);
        let is_unconfirmed = |snapshot: &&UsableSnapshot| {
            report.keeps_snapshot(snapshot) && !self.is_snapshot_confirmed(snapshot, &reports)
        };
        Ok(report.usable_snapshots.iter().filter(is_unconfirmed).cloned().collect())
    }
}
