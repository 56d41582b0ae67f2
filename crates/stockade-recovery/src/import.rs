//! Makes a backup's certified log the log of a data directory.
//!
//! Invariant: the directory gets every intact block and selected snapshot up to the certified height, and nothing above it.
//! The log is written from the records that verification has read. A copy of the segments would also have unverified ones,
//! such as older checkpoints, which a start uses after damage.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use stockade_storage::{LogImport, StorageConfig, StorageError};
use stockade_types::{
    Checkpoint, DeliverySummary, EpochChain, LogRecord, RECOVERY_VIEW, RecoveredState, SigningState,
};

use crate::{
    Backup, RecoveryError,
    backup::read_intact_batches,
    combined_log::CombinedLog,
    locked_disk::{LockedDisk, list_block_records},
    snapshots::verify_snapshots,
    verification::UsableSnapshot,
};

/// Fills the data directory of `target`, which must hold no block, from any member's backup. Its replica then rejoins.
/// A repetition succeeds, and leaves the log unchanged.
/// Fails unless [`crate::BackupReport::is_state_verified`], or if a service could apply an unverified block.
pub fn restore_backup(backup: &Backup, target: &StorageConfig) -> Result<(), RecoveryError> {
    let report = backup.verify()?;
    if !report.is_state_verified {
        return Err(RecoveryError::UnverifiedState { directory: backup.directory.clone() });
    }
    let mut damaged_heights = report.damaged_heights.into_iter().flatten();
    if let Some(height) = damaged_heights
        .find(|&height| height <= report.certified_height && has_unverified_lanes(backup, height))
    {
        return Err(RecoveryError::UnverifiedBlock { directory: backup.directory.clone(), height });
    }
    restore_trusted_backup(backup, target)
}

/// Returns whether every message at `height` is readable, so that a service would not wait for the block's repair,
/// although a lost batch separates the batch of one of them from the header.
fn has_unverified_lanes(backup: &Backup, height: u64) -> bool {
    let Ok((block, batches)) = backup.read_intact_parts(height) else { return false };
    let intact_tips: BTreeSet<_> = batches.iter().map(|batch| batch.to_tip()).collect();
    let lost_tips = (0..).zip(&block.batches).filter(|(_, tip)| !intact_tips.contains(tip));
    let last_lost_indexes: BTreeMap<_, u32> = lost_tips.map(|(index, tip)| (tip.lane, index)).collect();
    let has_unlinked_batch = block.messages.iter().any(|message| {
        block.get_message_lane(message).and_then(|lane| last_lost_indexes.get(&lane))
            >= Some(&message.batch_index)
    });
    has_unlinked_batch
        && !block.is_unconfirmed()
        && backup.reader.read_messages(height, 0..usize::MAX, usize::MAX).is_ok()
}

/// Like [`restore_backup`], but accepts a state that cannot be verified.
pub fn restore_trusted_backup(backup: &Backup, target: &StorageConfig) -> Result<(), RecoveryError> {
    let disk = LockedDisk::open(target)?;
    // The vote is what keeps the member from signing a second plan. Its state has no incarnation, so it cannot vote.
    let recovery_vote = (disk.storage.recovered.signing_state.clone())
        .filter(|state| state.last_prepare.is_some_and(|block| block.view >= RECOVERY_VIEW));
    let is_repeated =
        disk.storage.recovered.signing_state == recovery_vote && has_restored_content(&disk, backup)?;
    drop(disk);
    if is_repeated {
        // This deletes the staging directory of a killed import, and syncs the data directory.
        return Ok(LogImport::start(target).map(drop)?);
    }
    // The running members supply a certified snapshot in place of one without signatures.
    import_backup(backup, target, recovery_vote, false, None, |snapshot| snapshot.is_certified)
}

/// Returns whether `disk` has exactly the certified blocks of `backup`, and each of its certified snapshots.
fn has_restored_content(disk: &LockedDisk, backup: &Backup) -> Result<bool, RecoveryError> {
    let (reader, report) = (&disk.storage.reader, backup.verify()?);
    let mut heights = reader.get_first_height()..=reader.get_stored_height();
    if heights.is_empty() || heights != (report.first_height..=report.certified_height) {
        return Ok(false);
    }
    let snapshots = verify_snapshots(&disk.directory)?.into_iter().filter_map(|(_, snapshot)| snapshot);
    let stored_ids: Vec<_> = snapshots.map(|snapshot| snapshot.manifest.compute_id()).collect();
    let has_snapshots = (report.usable_snapshots.iter())
        .filter(|snapshot| snapshot.is_certified && snapshot.id.height <= report.certified_height)
        .all(|snapshot| stored_ids.contains(&snapshot.id));
    let is_block_equal = |height| {
        let stored =
            reader.read_block(height).ok().map(|block| (block.clone(), read_intact_batches(reader, &block)));
        stored == backup.read_intact_parts(height).ok()
    };
    let is_equal = has_snapshots && heights.all(is_block_equal);
    // A failed read would otherwise pass for damage.
    backup.reader.check_reads()?;
    Ok(is_equal && !disk.has_bad_sector)
}

/// Returns whether the log has an unreplayed checkpoint, epoch proof or block above `height`. The first two outlast a
/// damaged block, and a start would apply them to the block that a recovery stores at their height.
pub(crate) fn has_records_above(recovered: &RecoveredState, height: u64) -> bool {
    recovered.unreplayed_checkpoints.iter().any(|checkpoint| checkpoint.height > height)
        || recovered.unreplayed_headers.iter().any(|header| header.height > height)
}

/// Stages the blocks up to `last_height`, each from the first of `sources` that has it intact, or else has its record.
/// With `first_summary`, the blocks below it are omitted.
pub(crate) fn stage_blocks(
    import: &LogImport,
    sources: &[&Backup],
    epochs: &EpochChain,
    checkpoint: Option<Arc<Checkpoint>>,
    first_summary: Option<DeliverySummary>,
    last_height: u64,
) -> Result<(), RecoveryError> {
    let log = CombinedLog::new(sources);
    let first_height = (first_summary.map(|summary| summary.height))
        .or(sources.iter().map(|source| source.reader.get_first_height()).min())
        .expect("the caller passes a source");
    // Without its first record, a source's `first_index` is unverified, and must not hide the messages of another.
    let lowest_index = sources.iter().map(|source| source.reader.get_first_index()).fold(u64::MAX, u64::min);
    let first_index =
        log.read_block(first_height).map_or(lowest_index, |(block, _)| block.summary.first_index);
    let read_block = |height| Some(list_block_records(log.read_block(height)?).collect());
    let read_records = |height| {
        let block = (height >= first_height).then(|| read_block(height));
        let checkpoint = checkpoint.clone().filter(|checkpoint| checkpoint.height == height);
        let checkpoint = checkpoint.map(|checkpoint| Some(vec![LogRecord::Checkpoint(checkpoint)]));
        block.into_iter().chain(checkpoint).map(move |records| (height, records))
    };
    let records = (first_height - 1..=last_height).flat_map(read_records);
    let proofs = epochs.get_proofs();
    let proofs = &proofs[..proofs.partition_point(|proof| proof.closing_header.height <= last_height)];
    import.write_log((first_height, first_index), proofs, records)?;
    sources
        .iter()
        .try_for_each(|source| import.copy_summaries(&source.reader, first_height..=last_height))?;
    // A failed read would otherwise pass for damage.
    Ok(sources.iter().try_for_each(|source| source.reader.check_reads())?)
}

/// Returns the summary of the newest block that is older than `retention_s`, and below which neither the snapshots nor
/// the checkpoint need a block. `None` if no block can be omitted.
pub(crate) fn find_first_retained_summary(
    backup: &Backup,
    retention_s: u64,
) -> Result<Option<DeliverySummary>, RecoveryError> {
    let report = backup.verify()?;
    let replay_height =
        backup.recovered.checkpoint.as_ref().map_or(1, |checkpoint| checkpoint.replay_from_height);
    let max_height = report.find_prunable_height().min(replay_height).min(report.certified_height);
    let oldest_ms = report.timestamp_ms.saturating_sub(retention_s.saturating_mul(1_000));
    let blocks =
        (report.first_height + 1..=max_height).rev().filter_map(|height| backup.read_block(height).ok());
    Ok(blocks.map(|block| block.summary).find(|summary| summary.timestamp_ms < oldest_ms))
}

/// The new log gets `signing_state`. With `replaces_blocks`, a log that has blocks is moved to a subdirectory of the
/// data directory. With `retention_s`, the blocks that the replica would prune at its start are omitted.
pub(crate) fn import_backup(
    backup: &Backup,
    target: &StorageConfig,
    signing_state: Option<SigningState>,
    replaces_blocks: bool,
    retention_s: Option<u64>,
    is_snapshot_selected: impl Fn(&UsableSnapshot) -> bool,
) -> Result<(), RecoveryError> {
    let import = LogImport::start(target)?;
    if import.stored_height > 0 && !replaces_blocks {
        let (directory, stored_height) = (target.directory.clone(), import.stored_height);
        return Err(StorageError::NotEmpty { directory, stored_height }.into());
    }
    let last_height = backup.get_certified_height().max(backup.reader.get_first_height() - 1);
    let first_summary =
        retention_s.map_or(Ok(None), |seconds| find_first_retained_summary(backup, seconds))?;
    let checkpoint = match backup.verify()?.replacement_snapshot {
        Some(snapshot) => Some(snapshot.read_checkpoint()?.into()),
        None => backup.recovered.checkpoint.clone(),
    };
    stage_blocks(&import, &[backup], &backup.epochs, checkpoint, first_summary, last_height)?;
    backup.copy_usable_snapshots(&import.staging.directory, last_height, is_snapshot_selected)?;
    if signing_state.is_some() {
        LockedDisk::open(&import.staging)?.sync_state(signing_state)?;
    }
    import.install_log()?;
    Ok(())
}
