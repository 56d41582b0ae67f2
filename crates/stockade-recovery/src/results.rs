//! The log as the prover of results reads it, and the copy of a backup's proven results.
//!
//! Invariant: a final block never changes within a process, so a cached summary is the stored one.
//! Memory: [`MAX_CACHED_SUMMARIES`] summaries.

use std::{collections::BTreeMap, io, path::Path, sync::Arc};

use parking_lot::Mutex;
use stockade_results::{ResultLog, copy_proven_results};
use stockade_storage::{ReadError, Reader, open_copy};
use stockade_types::{DeliverySummary, Digest, FinalBlock};

use crate::{Backup, RecoveryError, error::IoContext};

/// Every peer asks for a signature of the newest blocks, which would otherwise read their records once per peer.
const MAX_CACHED_SUMMARIES: usize = 1_024;

/// The final blocks of a data directory.
pub struct StoredLog {
    reader: Reader,
    summaries: Mutex<BTreeMap<u64, DeliverySummary>>,
}

impl StoredLog {
    /// Starts with an empty cache.
    pub fn new(reader: Reader) -> Self {
        Self { reader, summaries: Mutex::default() }
    }

    fn read_held_block(&self, height: u64) -> io::Result<Option<Arc<FinalBlock>>> {
        match self.reader.read_block(height) {
            Ok(block) => Ok(Some(block)),
            Err(ReadError::NotFinal { .. } | ReadError::Pruned { .. }) => Ok(None),
            Err(error @ ReadError::Damaged { .. }) => Err(io::Error::new(io::ErrorKind::InvalidData, error)),
        }
    }
}

impl ResultLog for StoredLog {
    fn read_summary(&self, height: u64) -> io::Result<Option<DeliverySummary>> {
        if let Some(&summary) = self.summaries.lock().get(&height) {
            return Ok(Some(summary));
        }
        let Some(block) = self.read_held_block(height)? else { return Ok(None) };
        let mut summaries = self.summaries.lock();
        summaries.insert(height, block.summary);
        if summaries.len() > MAX_CACHED_SUMMARIES {
            summaries.pop_first();
        }
        Ok(Some(block.summary))
    }

    fn read_message_ids(&self, height: u64) -> io::Result<Option<Vec<Digest>>> {
        Ok(self
            .read_held_block(height)?
            .map(|block| block.messages.iter().map(|message| message.id).collect()))
    }
}

/// Adds the results of `backup` that are proven for blocks of `reader` to `data_directory`, whose replica must not run.
/// Returns the number of their blocks.
pub(crate) fn restore_proven_results(
    backup: &Backup,
    data_directory: &Path,
    reader: &Reader,
) -> Result<u64, RecoveryError> {
    let mut epochs = backup.known_epochs.clone();
    // A proof that does not continue these epochs is of an abandoned history, or is false.
    _ = backup.stored_proofs.iter().try_for_each(|proof| epochs.append_proof(proof.clone()));
    copy_proven_results(&backup.directory, data_directory, &StoredLog::new(reader.clone()), &epochs)
        .add_context("copy the results in", &backup.directory)
}

/// Like [`restore_proven_results`], for the backup that is being created from `sources` in `output_directory`.
pub(crate) fn collect_proven_results(
    sources: &[&Backup],
    output_directory: &Path,
    group_id: Digest,
) -> Result<(), RecoveryError> {
    let reader = open_copy(output_directory, group_id)?.reader;
    sources.iter().try_for_each(|source| restore_proven_results(source, output_directory, &reader).map(drop))
}
