//! Writes proven blocks to a data directory: as a new log, or into the gaps and the damage of its present log.
//!
//! Invariant: the directory keeps each of its own proven blocks that is within its retention period, and gets nothing above
//! the certified height. The log is written from checked records. A copy of the segments would also have unchecked ones,
//! such as older checkpoints, which a start uses after damage.
//! Memory: that of a [`ProvenLog`].

use std::{ops::RangeInclusive, sync::Arc};

use stockade_storage::{LogImport, Reader, StorageConfig};
use stockade_types::{
    BlockProof, Checkpoint, DeliverySummary, EpochChain, HeightRanges, HistoryItem, LogRecord, SigningState,
    is_bug_planted,
};

use crate::{
    Backup, RecoveryError,
    backup::read_intact_batches,
    block_check::{WholeBlock, rank_damage},
    final_prefix::FinalPrefix,
    locked_disk::{LockedDisk, list_block_records},
    proven_log::{LogSource, ProvenLog},
    report::UsableSnapshot,
};

/// Bounds the writer's queue while the summaries of a gap are stored.
const SUMMARIES_PER_FLUSH: u64 = 1 << 16;

/// Returns the heights of a new log whose head range is `head_heights`: those, and each lower range of `log` from its
/// first readable block to its last.
pub(crate) fn select_staged_heights(log: &ProvenLog, head_heights: RangeInclusive<u64>) -> HeightRanges {
    let mut lower_heights = log.list_held_heights();
    lower_heights.remove_range(*head_heights.start()..=u64::MAX);
    let is_readable = |&height: &u64| log.read_block(height).is_some();
    let trim_range = |heights: RangeInclusive<u64>| {
        Some(heights.clone().find(is_readable)?..=heights.rev().find(is_readable)?)
    };
    lower_heights.iter_ranges().filter_map(trim_range).chain([head_heights]).collect()
}

/// Stages the blocks of `log` at `heights`. One that `log` cannot supply is stored as damaged.
pub(crate) fn stage_blocks(
    import: &LogImport,
    log: &ProvenLog,
    heights: &HeightRanges,
    epochs: &EpochChain,
    checkpoint: Option<Arc<Checkpoint>>,
) -> Result<(), RecoveryError> {
    let (first_height, last_height) =
        (heights.get_first_height().unwrap_or(1), heights.get_last_height().unwrap_or(0));
    // Without its first record, a source's `first_index` is unverified, and must not hide the messages of another.
    let lowest_index = log.list_sources().map(|source| source.get_reader().get_lowest_index()).min();
    let first_index = log.read_block(first_height).map(|(block, _)| block.summary.first_index);
    let read_records = |height| {
        let block = (heights.contains_height(height))
            .then(|| log.read_block(height).map(|block| list_block_records(block).collect()));
        let checkpoint = checkpoint.clone().filter(|checkpoint| checkpoint.height == height);
        let checkpoint = checkpoint.map(|checkpoint| Some(vec![LogRecord::Checkpoint(checkpoint)]));
        block.into_iter().chain(checkpoint).map(move |records| (height, records))
    };
    // A checkpoint can directly precede its range.
    let records =
        heights.iter_ranges().flat_map(|range| range.start() - 1..=*range.end()).flat_map(read_records);
    let proofs = epochs.get_proofs();
    let proofs = &proofs[..proofs.partition_point(|proof| proof.closing_header.height <= last_height)];
    import.write_log((first_height, first_index.or(lowest_index).unwrap_or(0)), proofs, records)?;
    for source in log.list_sources() {
        import.copy_summaries(source.get_reader(), heights)?;
    }
    log.check_reads()
}

/// Adds the end proofs of `heights` to the staged log, which must have its snapshots, and installs it.
pub(crate) fn install_log(
    import: LogImport,
    log: &ProvenLog,
    heights: &HeightRanges,
) -> Result<(), RecoveryError> {
    let proofs = log.list_end_proofs(heights);
    if !proofs.is_empty() {
        LockedDisk::open(&import.staging)?.store_proofs(proofs)?;
    }
    Ok(import.install_log()?)
}

impl Backup {
    /// Returns the union of `disk` and the blocks of this verified backup.
    pub(crate) fn combine_with_disk<'a>(
        &'a self,
        disk: Option<&'a Reader>,
    ) -> Result<ProvenLog<'a>, RecoveryError> {
        let sources = disk.map(LogSource::Disk).into_iter().chain([LogSource::Backup(self)]);
        ProvenLog::new(sources, &self.epochs, self.read_head())
    }

    fn get_expiry_ms(&self, retention_s: u64) -> Result<u64, RecoveryError> {
        Ok(self.verify()?.timestamp_ms.saturating_sub(retention_s.saturating_mul(1_000)))
    }

    /// Returns the newest height of the head range up to `prunable_height` that is older than `retention_s`, and below which the
    /// checkpoint needs no block. `None` if no block of that range can be omitted.
    pub(crate) fn find_pruning_height(
        &self,
        retention_s: u64,
        prunable_height: u64,
    ) -> Result<Option<u64>, RecoveryError> {
        let (report, expiry_ms) = (self.verify()?, self.get_expiry_ms(retention_s)?);
        let replay_height =
            self.recovered.checkpoint.as_ref().map_or(1, |checkpoint| checkpoint.replay_from_height);
        let max_height = prunable_height.min(replay_height).min(report.certified_height);
        Ok((report.first_height + 1..=max_height).rfind(|&height| {
            self.read_block(height).is_ok_and(|block| block.summary.timestamp_ms < expiry_ms)
        }))
    }

    /// Returns the height after the newest block of `log` below `end_height` that is older than `retention_s`, or else 1.
    pub(crate) fn find_first_unexpired_height(
        &self,
        log: &ProvenLog,
        end_height: u64,
        retention_s: Option<u64>,
    ) -> Result<u64, RecoveryError> {
        let Some(retention_s) = retention_s else { return Ok(1) };
        Ok(log.find_first_unexpired_height(end_height, self.verify()?.timestamp_ms, retention_s))
    }
}

/// What a new log gets besides the blocks of a backup.
pub(crate) struct ImportOptions<'a> {
    /// The directory's present log, whose files are moved to a subdirectory.
    pub replaced_log: Option<&'a Reader>,
    pub signing_state: Option<SigningState>,
    /// With it, the blocks that the replica would prune at its start are omitted.
    pub retention_s: Option<u64>,
    /// The result of [`Backup::find_pruning_height`] for `retention_s`.
    pub pruning_height: Option<u64>,
    /// With it, the later blocks are omitted.
    pub prefix: Option<FinalPrefix>,
    pub is_snapshot_selected: &'a dyn Fn(&UsableSnapshot) -> bool,
}

/// Makes the certified log of `backup`, with the proven blocks of the present log, the log of `target`.
pub(crate) fn import_backup(
    backup: &Backup,
    target: &StorageConfig,
    options: ImportOptions,
) -> Result<(), RecoveryError> {
    let ImportOptions {
        replaced_log,
        signing_state,
        retention_s,
        pruning_height,
        prefix,
        is_snapshot_selected,
    } = options;
    let (import, report) = (LogImport::start(target)?, backup.verify()?);
    if import.stored_height != replaced_log.map_or(0, Reader::get_stored_height) {
        return Err(RecoveryError::ConcurrentChange { directory: target.directory.clone() });
    }
    let log =
        backup.combine_with_disk(replaced_log.filter(|_| !is_bug_planted("import_drops_own_blocks")))?;
    let first_height = match pruning_height {
        Some(height) => height,
        None => backup.find_first_unexpired_height(&log, report.first_height, retention_s)?,
    };
    let (last_height, checkpoint) = match (prefix, report.replacement_snapshot) {
        (Some(FinalPrefix { last_height, checkpoint }), _) => (last_height, checkpoint),
        (None, Some(snapshot)) => (report.certified_height, Some(snapshot.read_checkpoint()?.into())),
        (None, None) => (report.certified_height, backup.recovered.checkpoint.clone()),
    };
    let mut heights = select_staged_heights(&log, report.first_height..=last_height);
    heights.remove_range(0..=first_height - 1);
    stage_blocks(&import, &log, &heights, &backup.epochs, checkpoint)?;
    backup.copy_usable_snapshots(&import.staging.directory, last_height, is_snapshot_selected)?;
    if signing_state.is_some() {
        LockedDisk::open(&import.staging)?.sync_state(signing_state)?;
    }
    install_log(import, &log, &heights)
}

/// Returns the copy of `log` at `height` if it adds a batch, a certificate or a confirmation to that of `disk`. A record that
/// the verification of its backup does not cover is marked as unconfirmed.
fn read_better_copy(log: &ProvenLog, disk: &Reader, height: u64) -> Option<WholeBlock> {
    let own = disk.read_block(height).ok().map(|block| (block.clone(), read_intact_batches(disk, &block)));
    if own.as_ref().is_some_and(|own @ (block, _)| {
        rank_damage(Some(own)) == 0 && !block.is_unconfirmed() && block.certificate.is_some()
    }) {
        return None;
    }
    let (source, (mut block, batches)) = log.read_block_with_source(height)?;
    if let LogSource::Backup(backup) = source
        && !backup.has_verified_block(height)
    {
        block = Arc::new(block.to_unconfirmed());
    }
    let is_better = own.is_none_or(|(own_block, own_batches)| {
        batches.len() > own_batches.len()
            || (own_block.is_unconfirmed() && !block.is_unconfirmed())
            || (own_block.certificate.is_none() && block.certificate.is_some())
    });
    is_better.then_some((block, batches))
}

impl LockedDisk {
    /// Returns those of `heights` at which `log` has something that this disk lacks, up to its stored height.
    pub(crate) fn list_improvable_heights(&self, log: &ProvenLog, heights: &HeightRanges) -> HeightRanges {
        let reader = &self.storage.reader;
        let heights = heights.compute_intersection(&(1..=reader.get_stored_height()).into());
        heights
            .iter_ranges()
            .flatten()
            .filter(|&height| read_better_copy(log, reader, height).is_some())
            .collect()
    }

    /// Durably stores the blocks of `log` at `heights`, and the summaries of the remaining gaps. It changes
    /// neither the head nor the signing state.
    pub(crate) fn store_blocks(&self, log: &ProvenLog, heights: &HeightRanges) -> Result<(), RecoveryError> {
        for height in heights.iter_ranges().flatten().rev() {
            let Some((block, batches)) = read_better_copy(log, &self.storage.reader, height) else {
                continue;
            };
            log.check_reads()?;
            self.storage.writer.store_items(HistoryItem::list_block_items(block, batches));
        }
        let held_heights = self.storage.reader.get_held_ranges().compute_union(heights);
        let is_missing = |summary: &DeliverySummary| {
            self.storage.reader.read_unverified_summary(summary.height).as_ref() != Some(summary)
        };
        for summary in log.iter_gap_summaries(&held_heights).filter(is_missing) {
            self.storage.writer.store_items(vec![HistoryItem::Summary(summary)]);
            if summary.height % SUMMARIES_PER_FLUSH == 0 {
                self.storage.writer.flush_items();
            }
        }
        self.store_proofs(log.list_end_proofs(heights))
    }

    /// Makes `proofs` and all earlier items durable.
    fn store_proofs(&self, proofs: Vec<BlockProof>) -> Result<(), RecoveryError> {
        self.storage
            .writer
            .store_items(proofs.into_iter().map(|proof| HistoryItem::Proof(proof.into())).collect());
        self.storage.writer.flush_items();
        // This returns the error of a failed write.
        self.sync_state(None)
    }
}
