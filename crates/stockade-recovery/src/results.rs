//! The log as the prover of results reads it, and the copy of a backup's results.
//!
//! Invariant: a final block never changes within a process, so a cached summary is the stored one.
//! Memory: [`MAX_CACHED_SUMMARIES`] summaries.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use parking_lot::Mutex;
use serde::Serialize;
use stockade_results::{
    OrderedEntry, ResultCopyReport, ResultLog, ResultLoss, ResultOmissions, TargetLog, adopt_stated_roots,
    copy_proven_results, copy_trusted_results, inspect_results, is_digest_entry,
};
use stockade_storage::{ReadError, Reader, StorageConfig, open_copy};
use stockade_types::{
    Batch, BlockHeader, DeliverySummary, Digest, EpochProof, FinalBlock, HeightRanges, HistoryReader,
};

use crate::{Backup, RecoveryError, UnverifiedPolicy, error::IoContext};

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

/// What a data directory has got of a backup's results.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ResultReport {
    /// The number of blocks whose results were copied. Unless the backup is trusted, those are only the proven ones.
    pub result_block_count: u64,
    /// The intact results that the directory lacks.
    pub omitted_results: ResultOmissions,
    /// What the directory lacks because it is damaged, missing or false in the backup.
    pub lost_results: ResultLoss,
}

/// The data directory that gets a backup's results. Its replica must not run.
pub(crate) struct ResultTarget<'a> {
    pub storage: &'a StorageConfig,
    /// Has the blocks at `heights`.
    pub reader: &'a Reader,
    pub heights: HeightRanges,
    /// Those of its own log.
    pub epoch_proofs: &'a [Arc<EpochProof>],
}

/// Yields the members' digests of their results, from the verified block at `last_height` down to the first missing summary.
/// The summary does not cover a record's entries, so they count only beside their batches.
fn iter_digest_entries(reader: &Reader, last_height: u64) -> impl Iterator<Item = OrderedEntry> {
    let last_block = reader.read_block(last_height.min(reader.get_certified_height())).ok();
    let read_parent = |child: &DeliverySummary| {
        let parent =
            (child.height > reader.get_first_height()).then(|| reader.read_parent_summary(child).ok())??;
        (parent.compute_digest() == child.previous && parent.height + 1 == child.height).then_some(parent)
    };
    let read_entries = |summary: DeliverySummary| {
        let block = reader.read_block(summary.height).ok()?;
        let records = block.records.iter().filter(|(_, entry)| is_digest_entry(entry));
        records.clone().next()?;
        let (BlockHeader { group_id, epoch, height, .. }, batch_count) =
            (block.header.clone(), block.batches.len());
        let decode_batch = |encoding| Batch::decode(group_id, encoding).ok().map(Arc::new);
        let batches = reader.read_batches(height, 0..batch_count)?.into_iter().map(decode_batch);
        let is_verified = block.summary == summary
            && block.verify_content(&batches.collect::<Option<Vec<_>>>()?, group_id).is_ok();
        let create_entry = |(owner, entry): &(_, bytes::Bytes)| OrderedEntry {
            epoch,
            height,
            owner: *owner,
            content: entry.to_vec(),
        };
        is_verified.then(|| Vec::from_iter(records.map(create_entry)))
    };
    std::iter::successors(last_block.map(|block| block.summary), read_parent)
        .filter_map(read_entries)
        .flatten()
}

/// Adds the results of `backup` to `target`. Unless `policy` allows unverified data, those are only the proven ones.
pub(crate) fn restore_results(
    backup: &Backup,
    target: &ResultTarget,
    policy: UnverifiedPolicy,
) -> Result<ResultReport, RecoveryError> {
    let mut epochs = backup.known_epochs.clone();
    // A proof that does not continue these epochs is of an abandoned history, or is false.
    for proofs in [target.epoch_proofs, &backup.stored_proofs] {
        _ = proofs.iter().try_for_each(|proof| epochs.append_proof(proof.clone()));
    }
    let (source, data_directory) = (&backup.directory, &target.storage.directory);
    let first_height = target.heights.get_first_height().unwrap_or(0);
    let log = TargetLog {
        blocks: &StoredLog::new(target.reader.clone()),
        heights: &target.heights,
        first_root_height: first_height.saturating_sub(target.storage.get_pruned_summary_count()),
        epochs: &epochs,
    };
    let outcome = match policy {
        UnverifiedPolicy::Refuse => {
            let entries = iter_digest_entries(target.reader, backup.get_certified_height());
            adopt_stated_roots(source, data_directory, log, entries)
                .and_then(|()| copy_proven_results(source, data_directory, log))
        }
        UnverifiedPolicy::Allow => copy_trusted_results(source, data_directory, log),
    };
    let ResultCopyReport { copied_block_count, mut loss, mut omissions } =
        outcome.add_context("copy the results in", source)?;
    // A damaged entry shows only that something is lost. The description has the exact indexes.
    loss.result_indexes =
        loss.result_indexes.compute_intersection(&backup.inspect_contents()?.result_indexes.stored);
    // Likewise, a damaged file of certificates may never have had a proof of a result.
    let never_proven =
        loss.proof_indexes.compute_difference(&backup.inspect_contents()?.result_indexes.proven);
    loss.proof_indexes = loss.proof_indexes.compute_difference(&never_proven);
    omissions.unproven_indexes.extend(never_proven.iter_ranges());
    loss.add_loss(&backup.inspect_contents()?.lost_results);
    if !loss.is_empty() {
        loss.remove_held_results(
            &inspect_results(data_directory).add_context("read the results in", data_directory)?.indexes,
        );
    }
    omissions.unproven_indexes = omissions.unproven_indexes.compute_difference(&loss.proof_indexes);
    Ok(ResultReport {
        result_block_count: copied_block_count,
        omitted_results: omissions,
        lost_results: loss,
    })
}

/// Adds the proven results of `sources` to the backup that is being created in `storage`. Returns their losses.
pub(crate) fn collect_proven_results(
    sources: &[&Backup],
    storage: &StorageConfig,
) -> Result<ResultLoss, RecoveryError> {
    let (copy, mut loss) = (open_copy(&storage.directory, storage.group_id)?, ResultLoss::default());
    let heights = copy.reader.get_held_ranges();
    let target = ResultTarget { storage, reader: &copy.reader, heights, epoch_proofs: &copy.epoch_proofs };
    for source in sources {
        loss.add_loss(&restore_results(source, &target, UnverifiedPolicy::Refuse)?.lost_results);
    }
    // The output has roots only of its own results.
    Ok(ResultLoss { root_files: BTreeSet::new(), ..loss })
}
