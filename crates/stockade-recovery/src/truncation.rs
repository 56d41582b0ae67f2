//! Ends a backup's log below a block that no service could apply.
//!
//! Rationale: a service applies every message after its snapshot, and a later snapshot needs the services of `f + 1`
//! members. A recovered group whose log lacks such a message therefore never becomes ready.
//! Memory: one block with its batches.

use std::{path::Path, sync::Arc};

use stockade_storage::{LogImport, StorageConfig, UnreadEnds};
use stockade_types::{Checkpoint, EpochChain, PublicKey};

use crate::{
    Backup, BackupReport, RecoveryError,
    backup::write_description,
    import::{install_log, select_staged_heights, stage_blocks},
    output_directory::check_output_directory,
    results::collect_proven_results,
    snapshots::{read_manifests, verify_snapshots},
};

/// Returns the height of the first block that a service applies after restoring the newest usable snapshot.
fn find_first_applied_height(report: &BackupReport) -> u64 {
    let snapshot_heights = report.usable_snapshots.iter().map(|snapshot| snapshot.id.height);
    let snapshot_height = (report.find_service_snapshot_height())
        .or(snapshot_heights.filter(|&height| height <= report.certified_height).max());
    snapshot_height.unwrap_or(0) + 1
}

impl Backup {
    /// Returns the lowest height above the newest usable snapshot whose messages are unreadable, or else the lowest
    /// whose record is unconfirmed.
    pub fn find_unappliable_height(&self) -> Result<Option<u64>, RecoveryError> {
        let report = self.verify()?;
        let unconfirmed_height =
            report.unconfirmed_heights.find_next_height(find_first_applied_height(&report));
        Ok(self.find_unappliable_height_up_to(self.certified_height)?.or(unconfirmed_height))
    }

    /// Like [`Self::find_unappliable_height`], for the damaged blocks and the snapshots up to `certified_height`.
    fn find_unappliable_height_up_to(&self, certified_height: u64) -> Result<Option<u64>, RecoveryError> {
        let report = BackupReport { certified_height, ..self.verify()? };
        let first_height = find_first_applied_height(&report).max(report.first_height);
        Ok(report.damaged_heights.into_iter().flatten().find(|&height| {
            (first_height..=certified_height).contains(&height)
                && !self.rebuilt_blocks.contains_key(&height)
                && self.reader.read_messages(height, 0..usize::MAX, usize::MAX).is_err()
        }))
    }

    /// Fails if a snapshot shows that the group has a service, and that service could not apply a later block.
    pub fn check_service_replay(&self) -> Result<(), RecoveryError> {
        let has_service = self.verify()?.usable_snapshots.iter().any(|snapshot| snapshot.has_service_state);
        (self.find_unappliable_height()?.filter(|_| has_service)).map_or(Ok(()), |height| {
            Err(RecoveryError::UnappliableBlock { height, certified_height: self.certified_height })
        })
    }

    /// Fails if no usable snapshot of this backup covers its pruned blocks, and the group may have a service: a manifest in
    /// `backups` lists one, all manifests are damaged, or one of them has results.
    pub fn check_service_snapshot(&self, backups: &[Self]) -> Result<(), RecoveryError> {
        let (report, mut manifests) = (self.verify()?, Vec::new());
        let mut has_results = false;
        for backup in backups {
            let contents = backup.inspect_contents()?;
            has_results |= !contents.result_indexes.stored.is_empty() || !contents.lost_results.is_empty();
            manifests.extend(read_manifests(&backup.directory)?);
        }
        let has_service = manifests.iter().flatten().map(|manifest| manifest.service_bytes.is_some()).max();
        if report.lacks_snapshot && (has_results || has_service.unwrap_or(!manifests.is_empty())) {
            return Err(RecoveryError::MissingServiceSnapshot { first_height: report.first_height });
        }
        Ok(())
    }

    pub(crate) fn find_certified_height_below(&self, end_height: u64) -> Option<u64> {
        (self.reader.get_first_height()..end_height)
            .rfind(|&height| self.read_block(height).is_ok_and(|block| block.certificate.is_some()))
    }

    /// Returns the checkpoint of a log that ends at `last_height`: the backup's own, or else that of a usable snapshot.
    pub(crate) fn select_checkpoint(
        &self,
        last_height: u64,
    ) -> Result<Option<Arc<Checkpoint>>, RecoveryError> {
        let first_height = self.reader.get_first_height();
        let mut checkpoint = self.recovered.checkpoint.clone();
        if checkpoint.take_if(|checkpoint| checkpoint.height > last_height).is_some() {
            let usable_snapshots = self.verify()?.usable_snapshots;
            let snapshots =
                verify_snapshots(&self.directory)?.into_iter().filter_map(|(_, snapshot)| snapshot);
            let newest = snapshots.rev().find(|snapshot| {
                (first_height - 1..=last_height).contains(&snapshot.manifest.height)
                    && usable_snapshots.iter().any(|usable| usable.manifest_path == snapshot.manifest_path)
            });
            checkpoint = newest.map(|snapshot| snapshot.read_checkpoint()).transpose()?.map(Arc::new);
        }
        Ok(checkpoint)
    }

    /// Creates a backup with the certified blocks below `end_height` in the new or empty `output_directory`.
    pub fn copy_blocks_below(&self, end_height: u64, output_directory: &Path) -> Result<Self, RecoveryError> {
        let first_height = self.reader.get_first_height();
        let last_height = self.find_certified_height_below(end_height).unwrap_or(first_height - 1);
        // The newest snapshot can be above `last_height`, and then covers neither damaged nor pruned blocks.
        if let Some(height) = self.find_unappliable_height_up_to(last_height)? {
            return self.copy_blocks_below(height, output_directory);
        }
        let report = self.verify()?;
        let has_service = report.find_service_snapshot_height().is_some();
        let snapshot_height =
            BackupReport { certified_height: last_height, ..report }.find_service_snapshot_height();
        if has_service && snapshot_height.unwrap_or(0) + 1 < first_height {
            return Err(RecoveryError::DiscardedSnapshot { last_height });
        }
        let checkpoint = self.select_checkpoint(last_height)?;
        check_output_directory(output_directory)?;
        let target = StorageConfig::new(output_directory, self.epochs.get_group_id(), PublicKey([0; 32]));
        let import = LogImport::start(&target)?;
        let log = self.combine_with_disk(None)?;
        let heights = select_staged_heights(&log, first_height..=last_height);
        stage_blocks(&import, &log, &heights, &self.epochs, checkpoint)?;
        self.copy_usable_snapshots(&import.staging.directory, last_height, |_| true)?;
        install_log(import, &log, &heights)?;
        let unread_ends = UnreadEnds { is_end_unread: false, ..self.unread_ends };
        let loss = collect_proven_results(&[self], &target)?;
        write_description(output_directory, target.group_id, None, unread_ends, loss)?;
        let get_rank =
            |epochs: &EpochChain| (epochs.get_newest().last_recovery, epochs.get_newest().epoch.number);
        let source_epochs =
            (get_rank(&self.epochs) > get_rank(&self.known_epochs)).then(|| self.epochs.clone());
        Ok(Self { source_epochs, ..Self::open(output_directory, &self.known_epochs)? })
    }
}
