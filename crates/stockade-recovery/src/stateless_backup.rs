//! A backup from which no log can continue: its checkpoints and snapshots reach no certified block of its own log, or a
//! recovery has abandoned its end.
//!
//! Invariant: it is never verified as a whole or selected for a plan. Only those of its blocks that a
//! [`crate::proven_log::ProvenLog`] proves are used.

use std::path::Path;

use stockade_types::{EpochChain, HeightRanges};

use crate::{Backup, RecoveryError};

/// A backup that only supplies blocks and certified snapshots to [`crate::merge_with_stateless_backups`].
pub struct StatelessBackup {
    pub(crate) backup: Backup,
    /// The error of [`Backup::open`].
    pub cause: RecoveryError,
}

impl StatelessBackup {
    /// Reads every block, and returns the held heights whose messages are unreadable.
    pub fn list_damaged_heights(&self) -> HeightRanges {
        let reader = &self.backup.reader;
        let is_damaged = |&height: &u64| {
            matches!(
                reader.read_messages(height, 0..usize::MAX, usize::MAX),
                Err(stockade_storage::ReadError::Damaged { .. })
            )
        };
        reader.get_held_ranges().iter_ranges().flatten().filter(is_damaged).collect()
    }

    /// See [`Backup::get_directory`].
    pub fn get_directory(&self) -> &Path {
        self.backup.get_directory()
    }

    /// See [`Backup::list_omitted_heights`].
    pub fn list_omitted_heights(
        &self,
        kept: &Backup,
        kept_height: u64,
    ) -> Result<HeightRanges, RecoveryError> {
        self.backup.list_omitted_heights(kept, kept_height)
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
