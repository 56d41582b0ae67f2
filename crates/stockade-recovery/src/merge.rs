//! Combines backups of which each lacks something that another has.
//!
//! Invariant: the result has every block that is intact in a backup whose log overlaps the longest one.
//! Memory: one block with its batches.

use std::path::Path;

use stockade_storage::{LogImport, StorageConfig, UnreadEnds};
use stockade_types::{EpochChain, PublicKey};

use crate::{
    Backup, BackupReport, RecoveryError,
    backup::{check_output_directory, write_description},
    combined_log::{CombinedLog, rank_damage},
    import::stage_blocks,
    plan::select_backup,
    verification::UsableSnapshot,
};

/// Returns the height of the newest certified block that `sources` reach together. It exceeds that of the first source
/// if they have a damaged block that ends the usable log of another.
fn find_last_height(sources: &[&Backup]) -> u64 {
    let certified_height = sources[0].get_certified_height();
    let read_block = |height| sources.iter().find_map(|source| source.read_block(height).ok());
    let later_blocks = (certified_height + 1..).map_while(read_block);
    let newest = later_blocks.filter(|block| block.certificate.is_some()).last();
    newest.map_or(certified_height, |block| block.header.height)
}

/// Returns the newest readable height above `last_height` that follows a block which none of `sources` has. No plan keeps
/// those blocks, but a signer's disk is compared with them, and the report lists them as damaged.
fn find_unusable_height(sources: &[&Backup], last_height: u64) -> Option<u64> {
    let stored_height = sources.iter().map(|source| source.reader.get_stored_height()).max()?;
    let is_readable = |&height: &u64| sources.iter().any(|source| source.read_block(height).is_ok());
    (last_height + 1..=stored_height).skip_while(is_readable).filter(is_readable).last()
}

/// Verifies `backups`. If the others add blocks, a needed or confirmed snapshot or a verified state to the longest, creates a backup with all of them
/// in the new or empty `output_directory`.
pub fn merge_backups(
    backups: &[Backup],
    known_epochs: &EpochChain,
    output_directory: &Path,
) -> Result<Option<Backup>, RecoveryError> {
    let longest = select_backup(backups)?;
    let (mut sources, mut reports) = (vec![longest], vec![longest.verify()?]);
    for backup in backups.iter().filter(|&backup| !std::ptr::eq(backup, longest)) {
        if longest.compare_logs(backup)? {
            sources.push(backup);
            reports.push(backup.verify()?);
        }
    }
    let first_height = reports.iter().map(|report| report.first_height).fold(u64::MAX, u64::min);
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
    let confirmed_index = reports.iter().position(has_confirmed_state).filter(|_| needs_snapshot);
    // The first source supplies the checkpoint.
    let state_index =
        confirmed_index.or_else(|| reports.iter().position(|report| report.is_state_replayed)).unwrap_or(0);
    sources.swap(0, state_index);
    let last_height = find_last_height(&sources);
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
    if !has_omission
        && !gains_snapshot
        && !adds_unusable_blocks
        && state_index == 0
        && last_height == longest.get_certified_height()
    {
        return Ok(None);
    }

    check_output_directory(output_directory)?;
    let target = StorageConfig::new(output_directory, known_epochs.get_group_id(), PublicKey([0; 32]));
    let import = LogImport::start(&target)?;
    let stored_height = unusable_height.unwrap_or(last_height);
    stage_blocks(&import, &sources, sources[0].recovered.checkpoint.clone(), None, stored_height)?;
    sources.swap(0, state_index);
    let snapshot_index =
        preferred_index.or_else(|| reports.iter().position(has_covering_snapshot)).unwrap_or(0);
    sources[snapshot_index].copy_usable_snapshots(&import.staging.directory, last_height, is_selected)?;
    if let Some(index) = pruning_index {
        sources[index].copy_usable_snapshots(&import.staging.directory, last_height, |snapshot| {
            snapshot.allows_pruning
        })?;
    }
    import.install_log()?;
    let unread_ends = UnreadEnds {
        is_start_unread: first_height > 1 && sources.iter().any(|source| source.unread_ends.is_start_unread),
        is_end_unread: sources.iter().any(|source| source.unread_ends.is_end_unread),
    };
    write_description(output_directory, (first_height, stored_height), None, unread_ends)?;
    Ok(Some(Backup { adds_unusable_blocks, ..Backup::open(output_directory, known_epochs)? }))
}
