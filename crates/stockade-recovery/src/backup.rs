//! A backup: a copy of a replica's log and snapshots, and a description that is written last.
//!
//! Invariant: a backup holds neither a key nor a signing state, so nothing that starts from it can repeat a vote.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_storage::{LogCopy, ReadError, Reader, StorageConfig, StorageError, copy_log, open_copy};
use stockade_types::{
    Batch, Digest, EpochChain, FinalBlock, HistoryReader, PrepareCertificate, RecoveredState,
};

use crate::{
    RecoveryError,
    chain_state::ChainState,
    document::{read_document, write_document},
    snapshots::{copy_snapshots, delete_snapshots_above},
};

const DESCRIPTION_FILE: &str = "backup";
const DESCRIPTION_KIND: &str = "Stockade backup description";

/// A final block with the batches that it orders.
pub(crate) type WholeBlock = (Arc<FinalBlock>, Vec<Arc<Batch>>);

#[derive(BorshSerialize, BorshDeserialize)]
struct Description {
    /// The copy's first and greatest height, which reveal missing segments.
    heights: (u64, u64),
    /// From the source's signing state.
    prepared: Option<Arc<PrepareCertificate>>,
}

/// A backup that is open for reading. Opening checks its structure; [`Backup::verify`] checks its content.
pub struct Backup {
    pub(crate) directory: PathBuf,
    pub(crate) recovered: RecoveredState,
    pub(crate) reader: Reader,
    pub(crate) prepared: Option<Arc<PrepareCertificate>>,
    /// The epochs that the backup proves.
    pub(crate) epochs: EpochChain,
}

/// Copies the data directory of `source`, whose replica may be running, to the new or empty `output_directory`.
pub fn create_backup(source: &StorageConfig, output_directory: &Path) -> Result<(), RecoveryError> {
    if fs::read_dir(output_directory).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(RecoveryError::OutputNotEmpty(output_directory.to_owned()));
    }
    // The snapshot that covers the pruned blocks of the copied log exists before the copy or after it.
    copy_snapshots(&source.directory, output_directory)?;
    let target = StorageConfig { directory: output_directory.to_owned(), ..source.clone() };
    let prepared = copy_log(&source.directory, &target)?.and_then(|state| state.prepared);
    copy_snapshots(&source.directory, output_directory)?;
    let reader = open_copy(output_directory, source.group_id)?.reader;
    delete_snapshots_above(
        output_directory,
        reader.get_certified_height().max(reader.get_first_height() - 1),
    )?;
    let description =
        Description { heights: (reader.get_first_height(), reader.get_stored_height()), prepared };
    write_document(&output_directory.join(DESCRIPTION_FILE), DESCRIPTION_KIND, &description)
}

/// Fills the data directory of `target`, which must hold no block, from any member's backup. Its replica then rejoins.
pub fn restore_backup(backup: &Backup, target: &StorageConfig) -> Result<(), RecoveryError> {
    let storage = stockade_storage::open(target, drop)?;
    let (directory, stored_height) = (target.directory.clone(), storage.reader.get_stored_height());
    if stored_height > 0 {
        return Err(StorageError::NotEmpty { directory, stored_height }.into());
    }
    delete_snapshots_above(&directory, 0)?;
    copy_snapshots(&backup.directory, &directory)?;
    drop(storage);
    copy_log(&backup.directory, target)?;
    Ok(())
}

impl Backup {
    /// Opens a backup of the group of `known_epochs`, of which only the genesis is used.
    pub fn open(directory: &Path, known_epochs: &EpochChain) -> Result<Self, RecoveryError> {
        let Description { heights, prepared } =
            read_document(&directory.join(DESCRIPTION_FILE), DESCRIPTION_KIND)?;
        let LogCopy { recovered, reader, .. } = open_copy(directory, known_epochs.get_group_id())?;
        let epochs = EpochChain::from_genesis(known_epochs.get_genesis().epoch.clone())
            .map_err(stockade_types::EpochChainError::from)?;
        let mut backup = Self { directory: directory.to_owned(), recovered, reader, prepared, epochs };
        let actual_heights = (backup.reader.get_first_height(), backup.reader.get_stored_height());
        if actual_heights != heights {
            let cause = format!(
                "it was created with heights {heights:?}, but has {actual_heights:?}; files are missing"
            );
            return Err(backup.report_invalid(actual_heights.1, cause));
        }
        for proof in backup.recovered.epoch_proofs.clone() {
            let height = proof.closing_header.height;
            backup.epochs.append_proof(proof).map_err(|error| backup.report_invalid(height, error))?;
        }
        Ok(backup)
    }

    pub(crate) fn report_invalid(&self, height: u64, cause: impl ToString) -> RecoveryError {
        RecoveryError::InvalidBackup { directory: self.directory.clone(), height, cause: cause.to_string() }
    }

    /// Returns the path that was opened.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the height of the newest block that has a certificate; 0 if none.
    pub fn get_certified_height(&self) -> u64 {
        self.reader.get_certified_height()
    }

    pub(crate) fn read_whole_block(&self, height: u64) -> Result<WholeBlock, ReadError> {
        let block = self.reader.read_block(height)?;
        let decode_batch = |encoding| Batch::decode(block.header.group_id, encoding).ok().map(Arc::new);
        let batches = (self.reader.read_batches(height, 0..block.batches.len()))
            .and_then(|encodings| encodings.into_iter().map(decode_batch).collect());
        Ok((block, batches.ok_or(ReadError::Damaged { height })?))
    }

    /// Returns the state after the newest certified block.
    pub(crate) fn replay_certified_blocks(&self) -> Result<ChainState, RecoveryError> {
        let (genesis, height) = (self.epochs.get_genesis(), self.get_certified_height());
        let first_height =
            self.recovered.checkpoint.as_ref().map_or(1, |checkpoint| checkpoint.replay_from_height.max(1));
        let blocks = (first_height..=height).map_while(|height| self.reader.read_block(height).ok());
        let state = ChainState::replay(genesis, &self.recovered, blocks)
            .map_err(|cause| self.report_invalid(height, cause))?;
        let expected_summary: Digest = match height {
            0 => genesis.group_id,
            _ => self
                .reader
                .read_block_proof(height)?
                .verify(&self.epochs)
                .map_err(|error| self.report_invalid(height, error))?
                .compute_digest(),
        };
        if state.ledger.get_head().summary != expected_summary {
            return Err(self.report_invalid(height, "its checkpoint is not a state of its certified log"));
        }
        Ok(state)
    }
}
