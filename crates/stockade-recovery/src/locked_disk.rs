//! A data directory that an offline command has opened. A full disk fails the command instead of blocking it.

use std::{io, ops::RangeInclusive, path::PathBuf, sync::mpsc};

use stockade_storage::{Storage, StorageConfig, StorageError, StorageEvent};
use stockade_types::{Digest, LogRecord, SigningState};

use crate::{Backup, RecoveryError, block_check::WholeBlock, snapshots::verify_snapshots};

pub(crate) struct LockedDisk {
    pub storage: Storage,
    pub directory: PathBuf,
    /// Whether a sector is unreadable. The signing state and every block that has its commit vote are readable.
    pub has_bad_sector: bool,
    events: mpsc::Receiver<StorageEvent>,
}

pub(crate) fn list_block_records((block, batches): WholeBlock) -> impl Iterator<Item = LogRecord> {
    batches.into_iter().map(LogRecord::Batch).chain([LogRecord::Final(block)])
}

impl LockedDisk {
    pub fn open(config: &StorageConfig) -> Result<Self, RecoveryError> {
        let (sender, events) = mpsc::channel();
        let mut snapshot_height = None;
        // As at the replica's start. A write would otherwise record a damaged, pruned log as starting at height 1.
        let read_snapshot = |heights: RangeInclusive<u64>| {
            snapshot_height = Some(*heights.start());
            let snapshots = verify_snapshots(&config.directory).map_err(io::Error::other)?.into_iter().rev();
            let newest =
                snapshots.filter(|(height, _)| heights.contains(height)).find_map(|(_, snapshot)| snapshot);
            newest.map(|snapshot| snapshot.read_checkpoint()).transpose().map_err(io::Error::other)
        };
        let add_remedy = |error| match error {
            cause @ StorageError::Io { operation: "read", .. } => {
                RecoveryError::UnreadableDisk { directory: config.directory.clone(), cause }
            }
            error => error.into(),
        };
        // A plan can order batches that this disk has not prepared.
        let config = &StorageConfig { loads_all_batches: true, ..config.clone() };
        let storage = stockade_storage::open_with_snapshots(config, read_snapshot, move |event| {
            drop(sender.send(event))
        })
        .map_err(add_remedy)?;
        storage.writer.disable_retries();
        // No checkpoint leads to the newest held range.
        let needs_snapshot =
            snapshot_height.is_some_and(|height| !storage.reader.get_held_ranges().contains_height(height));
        let has_bad_sector = match storage.reader.check_reads() {
            // An import refuses such a log, so `apply_plan` would fail after the member has signed.
            Err(error) if needs_snapshot || storage.reader.get_stored_height() == 0 => {
                return Err(add_remedy(error));
            }
            result => result.is_err(),
        };
        Ok(Self { storage, events, has_bad_sector, directory: config.directory.clone() })
    }

    pub fn sync_state(&self, signing_state: Option<SigningState>) -> Result<(), RecoveryError> {
        self.storage.writer.sync(0, signing_state);
        loop {
            match self.events.recv().expect("the open storage holds the sender") {
                StorageEvent::Synced { .. } => return Ok(()),
                StorageEvent::Failed(error) => return Err(error.into()),
                _ => {}
            }
        }
    }

    pub fn append_block(&self, block: WholeBlock) {
        list_block_records(block).for_each(|record| self.storage.writer.append(record));
    }

    fn report_uncovered(&self, height: u64) -> RecoveryError {
        RecoveryError::UncoveredBlock { directory: self.directory.clone(), height }
    }

    /// Checks that the stored blocks up to `last_height` are a prefix of the backup and `later_digests`.
    pub fn check_prefix(
        &self,
        backup: &Backup,
        later_digests: &[Digest],
        last_height: u64,
    ) -> Result<(), RecoveryError> {
        let (reader, base_height) = (&self.storage.reader, backup.get_certified_height());
        let heights = reader.get_first_height().max(backup.reader.get_first_height())..=last_height;
        // Each block covers its ancestors, so the newest one that both logs can read decides.
        for height in heights.clone().rev() {
            let expected_digest = match height.checked_sub(base_height + 1) {
                Some(index) => *later_digests.get(index as usize).ok_or(self.report_uncovered(height))?,
                None => match backup.read_block(height) {
                    Ok(expected) => expected.summary.block,
                    Err(_) => continue,
                },
            };
            let Ok(block) = reader.read_block(height) else { continue };
            return (expected_digest == block.summary.block)
                .then_some(())
                .ok_or(self.report_uncovered(height));
        }
        // A log that ends within the backup adds no block, and an import keeps only its proven ones.
        if !heights.is_empty() && last_height > base_height {
            return Err(RecoveryError::IncomparableLog { directory: self.directory.clone(), heights });
        }
        // A log that holds only a restored snapshot has no block to compare.
        (last_height <= base_height).then_some(()).ok_or(self.report_uncovered(last_height))
    }

    /// Checks that a backup of this disk would add no block to `backup` and `tail_digests`. Returns whether the disk
    /// has later blocks that no plan can keep, because they lack a certificate or follow damage in `backup`.
    pub fn check_coverage(&self, backup: &Backup, tail_digests: &[Digest]) -> Result<bool, RecoveryError> {
        let reader = &self.storage.reader;
        let kept_height = backup.get_certified_height() + tail_digests.len() as u64;
        for height in (kept_height + 1..=reader.get_stored_height()).rev() {
            let is_unusable = match (reader.read_block(height), backup.reader.read_block(height)) {
                (Ok(own), Ok(copied)) if own.summary == copied.summary => true,
                (Ok(own), _) => own.certificate.is_none(),
                (Err(_), _) => height <= backup.reader.get_stored_height(),
            };
            if !is_unusable {
                return Err(self.report_uncovered(height));
            }
        }
        self.check_prefix(backup, tail_digests, reader.get_stored_height().min(kept_height))?;
        Ok(reader.get_stored_height() > kept_height)
    }
}
