//! Combines backups of which each lacks something that another has.
//!
//! Invariant: the result has every block that is intact in a backup whose summaries link it to the longest one, directly
//! or through other backups. Blocks above a source's certified height are verified only as a part of the result.
//! Memory: one block with its batches.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use stockade_storage::{LogImport, StorageConfig, UnreadEnds};
use stockade_types::{Checkpoint, Digest, EpochChain, PublicKey};

use crate::{
    Backup, BackupReport, RecoveryError, StatelessBackup,
    backup::{check_output_directory, write_description},
    combined_log::{CombinedLog, rank_damage},
    import::stage_blocks,
    plan::select_backup,
    snapshots::{copy_snapshots, verify_snapshots},
    verification::UsableSnapshot,
};

/// Returns the digest of the summary at `height`, from its record or from the summary of the next block.
fn read_summary_digest(backup: &Backup, height: u64) -> Option<Digest> {
    let read_summary = |height| Some(backup.reader.read_block(height).ok()?.summary);
    read_summary(height).map(|summary| summary.compute_digest()).or_else(|| {
        let read_copy =
            || backup.reader.read_range_proof(height + 1..=height + 1).ok()?.summaries.first().copied();
        Some(read_summary(height + 1).or_else(read_copy)?.previous)
    })
}

/// Returns whether both logs have the same summary at the newest height at which both state one.
fn are_logs_linked(left: &Backup, right: &Backup) -> bool {
    let first_height = left.reader.get_first_height().max(right.reader.get_first_height());
    let heights =
        first_height.max(2) - 1..=left.reader.get_stored_height().min(right.reader.get_stored_height());
    let compare_digests =
        |height| Some(read_summary_digest(left, height)? == read_summary_digest(right, height)?);
    heights.rev().find_map(compare_digests) == Some(true)
}

/// Returns `longest`, and then the backups that are linked to it. The stateless ones are last.
fn select_sources<'a>(
    longest: &'a Backup,
    backups: &'a [Backup],
    stateless_backups: &'a [StatelessBackup],
) -> Result<Vec<&'a Backup>, RecoveryError> {
    let (mut sources, mut candidates) = (vec![longest], Vec::new());
    let is_other = |&backup: &&Backup| !std::ptr::eq(backup, longest);
    for backup in backups.iter().filter(is_other) {
        if longest.compare_logs(backup)? { &mut sources } else { &mut candidates }.push(backup);
    }
    candidates.extend(stateless_backups.iter().map(|stateless| &stateless.backup).filter(is_other));
    let mut index = 0;
    while let Some(&source) = sources.get(index) {
        sources.extend(candidates.extract_if(.., |candidate| are_logs_linked(source, candidate)));
        index += 1;
    }
    sources.sort_by_key(|source| source.report.get().is_none());
    Ok(sources)
}

/// Returns the height of the newest certified block that `sources` reach together from `start_height`.
fn find_last_height(sources: &[&Backup], start_height: u64) -> u64 {
    let read_records = |height| sources.iter().filter_map(move |source| source.read_block(height).ok());
    let heights = (start_height + 1..).take_while(|&height| read_records(height).next().is_some());
    let is_certified = |&height: &u64| read_records(height).any(|block| block.certificate.is_some());
    heights.filter(is_certified).last().unwrap_or(start_height)
}

/// Returns the manifest paths of the certified snapshots at or above `min_height` from which `sources` reach a certificate.
/// The merged backup continues from them, past a block that no source has.
fn find_later_snapshots(sources: &[&Backup], min_height: u64) -> Result<Vec<PathBuf>, RecoveryError> {
    let mut paths = Vec::new();
    for source in sources {
        for snapshot in verify_snapshots(&source.directory)?.into_iter().filter_map(|(_, snapshot)| snapshot)
        {
            let height = snapshot.manifest.height;
            if height >= min_height
                && sources.iter().any(|source| source.is_snapshot_certified(&snapshot))
                && find_last_height(sources, height) > height
            {
                paths.push(snapshot.manifest_path);
            }
        }
    }
    Ok(paths)
}

/// Returns the newest readable height above `last_height` that follows a block which none of `sources` has. No plan keeps
/// those blocks, but a signer's disk is compared with them, and the report lists them as damaged.
fn find_unusable_height(sources: &[&Backup], last_height: u64) -> Option<u64> {
    let stored_height = sources.iter().map(|source| source.reader.get_stored_height()).max()?;
    let is_readable = |&height: &u64| sources.iter().any(|source| source.read_block(height).is_ok());
    (last_height + 1..=stored_height).skip_while(is_readable).filter(is_readable).last()
}

fn find_first_height(sources: &[&Backup]) -> u64 {
    sources.iter().map(|source| source.reader.get_first_height()).fold(u64::MAX, u64::min)
}

/// Stages the blocks of `sources` up to `stored_height`, and the snapshots with `manifest_paths`.
fn stage_merged_log(
    sources: &[&Backup],
    checkpoint: Option<Arc<Checkpoint>>,
    stored_height: u64,
    manifest_paths: &[PathBuf],
    output_directory: &Path,
) -> Result<LogImport, RecoveryError> {
    check_output_directory(output_directory)?;
    let target = StorageConfig::new(output_directory, sources[0].epochs.get_group_id(), PublicKey([0; 32]));
    let import = LogImport::start(&target)?;
    let mut epochs = sources[0].epochs.clone();
    // A replay from such a snapshot needs the proofs of closing blocks that are pruned or lost.
    if !manifest_paths.is_empty() {
        let proofs = sources.iter().flat_map(|source| &source.stored_proofs);
        proofs.for_each(|proof| _ = epochs.append_proof(proof.clone()));
    }
    stage_blocks(&import, sources, &epochs, checkpoint, None, stored_height)?;
    for source in sources {
        copy_snapshots(&source.directory, &import.staging.directory, false, |path| {
            manifest_paths.iter().any(|selected| selected == path)
        })?;
    }
    Ok(import)
}

/// Completes the backup that [`stage_merged_log`] has staged.
fn install_merged_log(
    import: LogImport,
    sources: &[&Backup],
    stored_height: u64,
    output_directory: &Path,
) -> Result<(), RecoveryError> {
    import.install_log()?;
    let first_height = find_first_height(sources);
    let unread_ends = UnreadEnds {
        is_start_unread: first_height > 1 && sources.iter().any(|source| source.unread_ends.is_start_unread),
        is_end_unread: sources.iter().any(|source| source.unread_ends.is_end_unread),
    };
    write_description(output_directory, (first_height, stored_height), None, unread_ends)
}

/// Returns a merged backup if the blocks of `stateless_backups` link one of their certified snapshots to a certificate.
fn merge_only_stateless_backups(
    stateless_backups: &[StatelessBackup],
    known_epochs: &EpochChain,
    output_directory: &Path,
) -> Result<Option<Backup>, RecoveryError> {
    let backups = stateless_backups.iter().map(|stateless| &stateless.backup);
    let Some(longest) = backups.max_by_key(|backup| backup.reader.get_stored_height()) else {
        return Ok(None);
    };
    let (sources, stored_height) =
        (select_sources(longest, &[], stateless_backups)?, longest.reader.get_stored_height());
    let manifest_paths = find_later_snapshots(&sources, find_first_height(&sources) - 1)?;
    if manifest_paths.is_empty() {
        return Ok(None);
    }
    let import = stage_merged_log(&sources, None, stored_height, &manifest_paths, output_directory)?;
    install_merged_log(import, &sources, stored_height, output_directory)?;
    Backup::open(output_directory, known_epochs).map(Some)
}

/// Verifies `backups`. If the others add blocks, a needed or confirmed snapshot or a verified state to the longest, creates a backup with all of them
/// in the new or empty `output_directory`.
pub fn merge_backups(
    backups: &[Backup],
    known_epochs: &EpochChain,
    output_directory: &Path,
) -> Result<Option<Backup>, RecoveryError> {
    merge_with_stateless_backups(backups, &[], known_epochs, output_directory)
}

/// Like [`merge_backups`], but also takes blocks from `stateless_backups`.
pub fn merge_with_stateless_backups(
    backups: &[Backup],
    stateless_backups: &[StatelessBackup],
    known_epochs: &EpochChain,
    output_directory: &Path,
) -> Result<Option<Backup>, RecoveryError> {
    if backups.is_empty() {
        return merge_only_stateless_backups(stateless_backups, known_epochs, output_directory);
    }
    let longest = select_backup(backups)?;
    let mut sources = select_sources(longest, backups, stateless_backups)?;
    let reports: Vec<_> = sources.iter().map_while(|source| source.report.get().cloned()).collect();
    let first_height = find_first_height(&sources);
    let last_height = find_last_height(&sources, longest.get_certified_height());
    let has_omission = reports.iter().any(|report| {
        reports[0].count_omitted_blocks(report) > 0
            || reports[0].lacks_confirmed_record(report)
            || report.unsyncable_block_count < reports[0].unsyncable_block_count
    });
    // A range of damaged heights includes the intact blocks below a damaged one that have no certificate.
    let log = CombinedLog::new(&sources);
    let has_omission = has_omission
        || reports[0].list_missing_heights().filter(|&height| height >= first_height).any(|height| {
            rank_damage(log.read_block(height).as_ref())
                < rank_damage(longest.read_intact_parts(height).ok().as_ref())
        });
    let is_confirmed = |snapshot: &UsableSnapshot| longest.is_snapshot_confirmed(snapshot, &reports);
    let has_confirmed_state = |report: &BackupReport| {
        let heights = report.first_height - 1..=report.certified_height;
        let mut snapshots = report.usable_snapshots.iter();
        report.is_state_replayed
            && snapshots.any(|snapshot| heights.contains(&snapshot.id.height) && is_confirmed(snapshot))
    };
    // An edited checkpoint agrees with a snapshot that was edited to match, so both come from one backup.
    let needs_snapshot = reports[0].lacks_snapshot || longest.keeps_unconfirmed_snapshot(backups)?;
    // A replay from a checkpoint below a block that no source has would end below the longest backup.
    let find_state_index = |has_state: &dyn Fn(&BackupReport) -> bool| {
        (reports.iter()).position(|report| {
            has_state(report) && find_last_height(&sources, report.certified_height) == last_height
        })
    };
    let confirmed_index = needs_snapshot.then(|| find_state_index(&has_confirmed_state)).flatten();
    // The first source supplies the checkpoint.
    let state_index =
        confirmed_index.or_else(|| find_state_index(&|report| report.is_state_replayed)).unwrap_or(0);
    sources.swap(0, state_index);
    let has_covering_snapshot = |report: &BackupReport| {
        report
            .usable_snapshots
            .iter()
            .any(|snapshot| (first_height - 1..=last_height).contains(&snapshot.id.height))
    };
    // A service needs a snapshot at or above each block that the longest backup lacks.
    let service_height = reports[0].find_service_snapshot_height().unwrap_or(0);
    let missing_height =
        (reports[0].list_missing_heights().chain(reports[0].unconfirmed_heights.iter().copied()))
            .filter(|&height| height > service_height)
            .min();
    let is_selected = |snapshot: &UsableSnapshot| confirmed_index.is_none() || is_confirmed(snapshot);
    let service_snapshots = reports.iter().enumerate().flat_map(|(index, report)| {
        let snapshots = report
            .usable_snapshots
            .iter()
            .filter(|snapshot| snapshot.has_service_state && is_selected(snapshot));
        snapshots.map(move |snapshot| (is_confirmed(snapshot), snapshot.id.height, index))
    });
    let is_needed = |height| {
        missing_height.is_some_and(|missing| (missing.max(first_height - 1)..=last_height).contains(&height))
    };
    let service_index =
        service_snapshots.filter(|&(_, height, _)| is_needed(height)).max().map(|(_, _, index)| index);
    let preferred_index = service_index.or(confirmed_index);
    // An archive may take no snapshots. Without any, a member that restores its log could never prune it.
    let is_pruned_further = |&index: &usize| {
        reports[index].first_height.min(reports[index].find_prunable_height())
            > reports[0].find_prunable_height()
    };
    let pruning_index = (0..reports.len())
        .filter(is_pruned_further)
        .max_by_key(|&index| reports[index].find_prunable_height());
    let gains_snapshot = preferred_index.or(pruning_index).is_some()
        || (reports[0].lacks_snapshot && reports.iter().any(has_covering_snapshot));
    let unusable_height = find_unusable_height(&sources, last_height);
    let adds_unusable_blocks = unusable_height > Some(longest.reader.get_stored_height());
    let later_snapshots =
        unusable_height.map_or(Ok(Vec::new()), |_| find_later_snapshots(&sources, last_height + 1))?;
    if !has_omission
        && later_snapshots.is_empty()
        && !gains_snapshot
        && !adds_unusable_blocks
        && state_index == 0
        && last_height == longest.get_certified_height()
    {
        return Ok(None);
    }

    let stored_height = unusable_height.unwrap_or(last_height);
    let checkpoint = sources[0].recovered.checkpoint.clone();
    let import = stage_merged_log(&sources, checkpoint, stored_height, &later_snapshots, output_directory)?;
    sources.swap(0, state_index);
    let snapshot_index =
        preferred_index.or_else(|| reports.iter().position(has_covering_snapshot)).unwrap_or(0);
    sources[snapshot_index].copy_usable_snapshots(&import.staging.directory, last_height, is_selected)?;
    if let Some(index) = pruning_index {
        sources[index].copy_usable_snapshots(&import.staging.directory, last_height, |snapshot| {
            snapshot.allows_pruning
        })?;
    }
    install_merged_log(import, &sources, stored_height, output_directory)?;
    Ok(Some(Backup { adds_unusable_blocks, ..Backup::open(output_directory, known_epochs)? }))
}
