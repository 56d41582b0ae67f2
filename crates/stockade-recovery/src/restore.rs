//! Restores one replica or follower from any backup of its group.
//!
//! An empty directory gets the whole backup, or its [final prefix](crate::final_prefix). A directory with blocks gets those that it lacks below its own newest one,
//! unless they are older than its retention period.
//! Invariant: a restore discards no block, and neither creates nor changes a signing state that can vote.
//! Memory: that of a [`ProvenLog`].

use serde::Serialize;
use stockade_storage::{LogImport, StorageConfig};
use stockade_types::{HeightRanges, RECOVERY_VIEW};

use crate::{
    Backup, RecoveryError, StatelessBackup, UnverifiedPolicy,
    import::{ImportOptions, import_backup},
    locked_disk::LockedDisk,
    proven_log::{LogSource, ProvenLog},
    report::UsableSnapshot,
    results::{ResultReport, ResultTarget, restore_results},
    unverified::list_unverified_blocks,
};

/// What a restore has done.
#[derive(Debug, Serialize)]
pub struct RestoreReport {
    /// Whether the directory had no block. Its replica then rejoins.
    pub was_empty: bool,
    /// The blocks that were added or repaired.
    pub added_ranges: HeightRanges,
    /// The heights that the directory holds now.
    pub held_ranges: HeightRanges,
    /// The heights that the backup holds, and the directory does not. They are above its newest block or older
    /// than its `retention_s`, or nothing proves them.
    pub omitted_ranges: HeightRanges,
    /// What it has got of the results.
    #[serde(flatten)]
    pub results: ResultReport,
    /// The backup's files of snapshots and results that are absent or truncated.
    pub missing_files: Vec<String>,
}

/// Restores `backup` into the data directory of `target`, unless that takes an [`crate::UnverifiedPart`]. A repetition succeeds,
/// and leaves the log unchanged.
pub fn restore_backup(backup: &Backup, target: &StorageConfig) -> Result<RestoreReport, RecoveryError> {
    restore_with_policy(backup, target, None, UnverifiedPolicy::Refuse)
}

/// Like [`restore_backup`], but accepts the parts that cannot be verified.
pub fn restore_trusted_backup(
    backup: &Backup,
    target: &StorageConfig,
) -> Result<RestoreReport, RecoveryError> {
    restore_with_policy(backup, target, None, UnverifiedPolicy::Allow)
}

/// Adds the blocks of `stateless` to the log in `target`. It fails for an empty directory, which needs a state.
pub fn restore_stateless_backup(
    stateless: StatelessBackup,
    target: &StorageConfig,
    retention_s: Option<u64>,
    policy: UnverifiedPolicy,
) -> Result<RestoreReport, RecoveryError> {
    let disk = LockedDisk::open(target)?;
    if disk.storage.reader.get_stored_height() == 0 {
        return Err(stateless.cause);
    }
    let added_ranges = add_missing_blocks(&stateless.backup, disk, retention_s, policy)?;
    finish_restore(&stateless.backup, target, policy, Some(added_ranges))
}

/// Like [`restore_backup`], but adds no block that is older than `retention_s` to an existing log.
pub fn restore_with_policy(
    backup: &Backup,
    target: &StorageConfig,
    retention_s: Option<u64>,
    policy: UnverifiedPolicy,
) -> Result<RestoreReport, RecoveryError> {
    backup.verify()?;
    let disk = LockedDisk::open(target)?;
    if disk.storage.reader.get_stored_height() > 0 {
        let added_ranges = add_missing_blocks(backup, disk, retention_s, policy)?;
        // This deletes the staging directory of a killed import, and syncs the data directory.
        drop(LogImport::start(target)?);
        return finish_restore(backup, target, policy, Some(added_ranges));
    }
    policy.check_parts(backup, &backup.list_unverified_restore_parts()?)?;
    let prefix = match policy {
        UnverifiedPolicy::Refuse => backup.find_final_prefix()?,
        UnverifiedPolicy::Allow => None,
    };
    // The vote is what keeps the member from signing a second plan. Its state has no incarnation, so it cannot vote.
    let signing_state = (disk.storage.recovered.signing_state.clone())
        .filter(|state| state.last_prepare.is_some_and(|block| block.view >= RECOVERY_VIEW));
    drop(disk);
    // The running members supply a certified snapshot in place of one without signatures.
    let is_snapshot_selected = &|snapshot: &UsableSnapshot| snapshot.is_certified;
    let options = ImportOptions {
        replaced_log: None,
        signing_state,
        retention_s: None,
        pruning_height: None,
        prefix,
        is_snapshot_selected,
    };
    import_backup(backup, target, options)?;
    finish_restore(backup, target, policy, None)
}

/// Returns the heights at which `disk` has gained something.
fn add_missing_blocks(
    backup: &Backup,
    disk: LockedDisk,
    retention_s: Option<u64>,
    policy: UnverifiedPolicy,
) -> Result<HeightRanges, RecoveryError> {
    let (reader, mut epochs) = (&disk.storage.reader, backup.known_epochs.clone());
    for proof in &disk.storage.recovered.epoch_proofs {
        epochs.append_proof(proof.clone())?;
    }
    // A proof that does not continue these epochs is of an abandoned history, or is false.
    _ = backup.stored_proofs.iter().try_for_each(|proof| epochs.append_proof(proof.clone()));
    let head = reader.read_block(reader.get_final_height()).ok();
    let headers = head.iter().map(|block| &block.header).chain(&disk.storage.recovered.unreplayed_headers);
    for header in headers.filter(|header| epochs.get_membership(header.epoch).is_some()) {
        (epochs.check_header(header))
            .map_err(|cause| RecoveryError::AbandonedLog { directory: disk.directory.clone(), cause })?;
    }
    let head = head.map(|block| (block.summary.height, block.summary.compute_digest()));
    let log = ProvenLog::new([LogSource::Disk(reader), LogSource::Backup(backup)], &epochs, head)?;
    let mut heights = log.get_source_heights(1).clone();
    if let Some(retention_s) = retention_s {
        // The disk's own time counts, since every block of an old backup can have expired.
        let mut own_heights = log.get_source_heights(0).iter_ranges().flatten().rev();
        let newest_block = own_heights.find_map(|height| reader.read_block(height).ok());
        let newest_ms = newest_block.map_or(0, |block| block.summary.timestamp_ms);
        let first_height = log.find_first_unexpired_height(reader.get_first_height(), newest_ms, retention_s);
        let expired_heights =
            HeightRanges::from(0..=first_height - 1).compute_difference(&reader.get_held_ranges());
        heights = heights.compute_difference(&expired_heights);
    }
    let heights = disk.list_improvable_heights(&log, &heights);
    // The disk's own record anchors a repair.
    let new_heights = heights.compute_difference(log.get_source_heights(0));
    let unanchored_heights = log.list_unanchored_heights().compute_intersection(&new_heights);
    let parts = list_unverified_blocks(&heights, |height| log.read_block(height), unanchored_heights);
    policy.check_parts(backup, &parts)?;
    disk.store_blocks(&log, &heights)?;
    Ok(heights)
}

/// Copies the results. `added_ranges` is `None` if the directory was empty.
fn finish_restore(
    backup: &Backup,
    target: &StorageConfig,
    policy: UnverifiedPolicy,
    added_ranges: Option<HeightRanges>,
) -> Result<RestoreReport, RecoveryError> {
    let disk = LockedDisk::open(target)?;
    let held_ranges = disk.storage.reader.get_held_ranges();
    let (reader, epoch_proofs) = (&disk.storage.reader, &disk.storage.recovered.epoch_proofs);
    let target = ResultTarget { storage: target, reader, heights: held_ranges.clone(), epoch_proofs };
    let results = restore_results(backup, &target, policy)?;
    Ok(RestoreReport {
        results,
        missing_files: backup.inspect_contents()?.missing_files.clone(),
        was_empty: added_ranges.is_none(),
        added_ranges: added_ranges.unwrap_or_else(|| held_ranges.clone()),
        omitted_ranges: backup.reader.get_held_ranges().compute_difference(&held_ranges),
        held_ranges,
    })
}
