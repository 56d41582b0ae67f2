//! A pruned backup whose checkpoints and snapshots reach no certified block of its own log.
//!
//! Invariant: it is never verified, restored or selected for a plan. Its blocks count only in a merged backup, which is
//! verified like any other.

use std::path::Path;

use stockade_types::EpochChain;

use crate::{Backup, BackupReport, RecoveryError};

/// A backup that only supplies blocks and certified snapshots to [`crate::merge_with_stateless_backups`].
pub struct StatelessBackup {
    pub(crate) backup: Backup,
    /// The error of [`Backup::open`].
    pub cause: RecoveryError,
}

impl StatelessBackup {
    /// See [`Backup::get_directory`].
    pub fn get_directory(&self) -> &Path {
        self.backup.get_directory()
    }

    /// Returns the number of blocks that are pruned or damaged in the backup of `report`, and intact in this one.
    pub fn count_omitted_blocks(&self, report: &BackupReport) -> usize {
        report.list_missing_heights().filter(|&height| self.backup.read_whole_block(height).is_ok()).count()
    }

    /// See [`Backup::count_intact_blocks_above`].
    pub fn count_intact_blocks_above(&self, height: u64) -> usize {
        self.backup.count_intact_blocks_above(height)
    }
}

/// An input of a plan.
pub enum OpenedBackup {
    /// A log can be continued from this backup alone.
    Usable(Backup),
    /// The backup needs another one.
    Stateless(StatelessBackup),
}

impl OpenedBackup {
    /// Like [`Backup::open`], but accepts a [`StatelessBackup`].
    pub fn open(directory: &Path, known_epochs: &EpochChain) -> Result<Self, RecoveryError> {
        Ok(match Backup::open_with_state_error(directory, known_epochs)? {
            (backup, None) => Self::Usable(backup),
            (backup, Some(cause)) => {
                Self::Stateless(StatelessBackup { backup: Backup { certified_height: 0, ..backup }, cause })
            }
        })
    }
}
