//! Combines backups of which each lacks something that another has.
//!
//! The merged log ends at the newest certified block that a state of some backup reaches through consecutive records.
//! Invariant: it has every block up to that one which is intact in a backup and which the backups prove together, also
//! below a gap. If the result is invalid, the error names the backups that supplied the false data.
//! Memory: that of a [`ProvenLog`].

use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use stockade_storage::{LogImport, StorageConfig, UnreadEnds};
use stockade_types::{Checkpoint, EpochChain, HeightRanges, PublicKey};

use crate::{
    Backup, BackupPart, BackupReport, RecoveryError, StatelessBackup,
    backup::write_description,
    block_check::rank_damage,
    import::{install_log, select_staged_heights, stage_blocks},
    output_directory::check_output_directory,
    plan::select_backup,
    proven_log::{LogSource, ProvenLog, find_last_height},
    results::collect_proven_results,
    snapshots::{copy_snapshots, verify_snapshots},
    state_selection::StateSelection,
};

/// The certified snapshots from which a log continues past a block that no backup has.
struct LaterSnapshots {
    manifest_paths: Vec<PathBuf>,
    /// The newest certified block that one of them reaches; 0 without any.
    last_height: u64,
}

impl LaterSnapshots {
    fn find(
        sources: &[&Backup],
        log: &ProvenLog,
        epochs: &EpochChain,
        min_height: u64,
    ) -> Result<Self, RecoveryError> {
        let mut result = Self { manifest_paths: Vec::new(), last_height: 0 };
        for source in sources {
            let snapshots =
                verify_snapshots(&source.directory)?.into_iter().filter_map(|(_, snapshot)| snapshot);
            for snapshot in snapshots.filter(|snapshot| snapshot.manifest.height >= min_height) {
                let last_height = find_last_height(log, snapshot.manifest.height);
                if log.is_certified(last_height) && snapshot.is_certified(epochs) {
                    result.manifest_paths.push(snapshot.manifest_path);
                    result.last_height = result.last_height.max(last_height);
                }
            }
        }
        Ok(result)
    }
}

/// Returns whether `log` has a block, a batch, a confirmed record or a needed certificate that `longest` lacks.
fn adds_to_backup(log: &ProvenLog, longest: &Backup, backups: &[Backup]) -> Result<bool, RecoveryError> {
    let (report, own_log) = (longest.verify()?, longest.combine_with_disk(None)?);
    let is_improved = |height| {
        let [own, combined] = [own_log.read_block(height), log.read_block(height)].map(|copy| {
            let copy = copy.as_ref();
            let batch_count = copy.map_or(0, |(_, batches)| batches.len());
            (
                rank_damage(copy),
                copy.is_none_or(|(block, _)| block.is_unconfirmed()),
                std::cmp::Reverse(batch_count),
            )
        });
        combined < own
    };
    let reports = backups.iter().map(Backup::verify).collect::<Result<Vec<_>, _>>()?;
    let heights = report.list_unappliable_heights().compute_intersection(&log.list_proven_heights());
    Ok(heights.iter_ranges().flatten().any(is_improved)
        || reports.iter().any(|other| {
            other.unsyncable_block_count < report.unsyncable_block_count
                || !other.verified_ranges.compute_intersection(&report.list_missing_heights()).is_empty()
        }))
}

/// Returns whether one of `backups` proves a result of the head range of `longest` that it does not.
fn adds_results(longest: &Backup, backups: &[Backup]) -> Result<bool, RecoveryError> {
    let BackupReport { contents, first_index, end_index, .. } = longest.verify()?;
    let mut lacking =
        HeightRanges::from_iter(end_index.checked_sub(1).map(|last_index| first_index..=last_index));
    lacking = lacking.compute_difference(&contents.result_indexes.proven);
    for backup in backups {
        if !backup.inspect_contents()?.result_indexes.proven.compute_intersection(&lacking).is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What a merged backup consists of.
struct Merge<'a> {
    /// The longest backup is first, and the stateless ones are last.
    sources: &'a [&'a Backup],
    log: &'a ProvenLog<'a>,
    epochs: &'a EpochChain,
    /// Ends with the blocks that follow a lost one. No plan keeps those, but a signer's disk is compared with them.
    head_heights: RangeInclusive<u64>,
    /// `None` if every source is stateless, or ends below the head range.
    state: Option<StateSelection<'a>>,
    later_snapshots: LaterSnapshots,
}

impl Merge<'_> {
    fn get_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        self.state.as_ref()?.checkpoint_source.recovered.checkpoint.clone()
    }

    fn write_backup(&self, output_directory: &Path) -> Result<(), RecoveryError> {
        check_output_directory(output_directory)?;
        let target = StorageConfig::new(output_directory, self.epochs.get_group_id(), PublicKey([0; 32]));
        let import = LogImport::start(&target)?;
        let heights = select_staged_heights(self.log, self.head_heights.clone());
        stage_blocks(&import, self.log, &heights, self.epochs, self.get_checkpoint())?;
        for source in self.sources {
            copy_snapshots(&source.directory, &import.staging.directory, false, |path| {
                self.later_snapshots.manifest_paths.iter().any(|selected| selected == path)
            })?;
        }
        if let Some(state) = &self.state {
            state.copy_snapshots(&import.staging.directory)?;
        }
        install_log(import, self.log, &heights)?;
        let unread_ends = UnreadEnds {
            is_start_unread: *self.head_heights.start() > 1
                && self.sources.iter().any(|source| source.unread_ends.is_start_unread),
            is_end_unread: self.sources.iter().any(|source| source.unread_ends.is_end_unread),
        };
        let loss = collect_proven_results(self.sources, &target)?;
        write_description(output_directory, target.group_id, None, unread_ends, loss)
    }

    /// Replaces the directory of the merged backup in `error` by the sources of its false data. Each source is valid alone,
    /// since only the blocks of another allow the replay that refutes it.
    fn attribute_error(&self, error: RecoveryError) -> RecoveryError {
        let RecoveryError::InvalidBackup { part, height, cause, .. } = error else { return error };
        let suspects = match (part, self.log.read_block_with_source(height), &self.state) {
            (BackupPart::Block, Some((LogSource::Backup(source), _)), _) => vec![source],
            (_, _, Some(state)) => state.list_unverified_sources(),
            _ => self.sources.to_vec(),
        };
        let directories = suspects.iter().map(|source| source.directory.clone()).collect();
        RecoveryError::RefutedBackup { directories, height, cause }
    }

    fn create_backup(
        &self,
        known_epochs: &EpochChain,
        output_directory: &Path,
    ) -> Result<Backup, RecoveryError> {
        self.write_backup(output_directory)?;
        let backup = Backup::open(output_directory, known_epochs);
        backup.and_then(|backup| backup.verify().map(|_| backup)).map_err(|error| self.attribute_error(error))
    }
}

/// Verifies `backups`. If the others add blocks, proven results, a needed or confirmed snapshot or a verified state to the longest, creates
/// a backup with all of them in the new or empty `output_directory`.
pub fn merge_backups(
    backups: &[Backup],
    known_epochs: &EpochChain,
    output_directory: &Path,
) -> Result<Option<Backup>, RecoveryError> {
    merge_with_stateless_backups(backups, &[], known_epochs, output_directory)
}

/// Like [`merge_backups`], but also takes blocks and certified snapshots from `stateless_backups`.
pub fn merge_with_stateless_backups(
    backups: &[Backup],
    stateless_backups: &[StatelessBackup],
    known_epochs: &EpochChain,
    output_directory: &Path,
) -> Result<Option<Backup>, RecoveryError> {
    let longest = (!backups.is_empty()).then(|| select_backup(backups)).transpose()?;
    let others =
        backups.iter().filter(|&backup| longest.is_none_or(|longest| !std::ptr::eq(backup, longest)));
    let stateless = stateless_backups.iter().map(|stateless| &stateless.backup);
    let sources: Vec<_> = longest.into_iter().chain(others).chain(stateless).collect();
    let mut epochs = longest.map_or_else(|| known_epochs.clone(), Backup::merge_known_epochs);
    // A proof that does not continue these epochs is of an abandoned history, or is false.
    for proof in sources.iter().flat_map(|source| &source.stored_proofs) {
        _ = epochs.append_proof(proof.clone());
    }
    let head = longest.and_then(Backup::read_head);
    let log = ProvenLog::new(sources.iter().copied().map(LogSource::Backup), &epochs, head)?;

    let own_height = longest.map_or(0, Backup::get_certified_height);
    let reached_height = find_last_height(&log, own_height);
    let later_snapshots = LaterSnapshots::find(&sources, &log, &epochs, reached_height + 1)?;
    let last_height = reached_height.max(later_snapshots.last_height);
    let Some(head_range) = log.list_held_heights().find_range(last_height.max(1)) else { return Ok(None) };
    let proven_heights =
        log.list_proven_heights().compute_intersection(&HeightRanges::from(head_range.clone()));
    let stored_height =
        proven_heights.iter_ranges().flatten().rfind(|&height| log.read_block(height).is_some());
    let head_heights = *head_range.start()..=stored_height.unwrap_or(0);
    let state = StateSelection::select(&sources, backups, &log, *head_range.start()..=reached_height)?;
    let adds_unusable_blocks = *head_heights.end() > last_height
        && longest.is_none_or(|longest| *head_heights.end() > longest.reader.get_stored_height());
    let is_needed = match longest {
        Some(longest) => {
            last_height > own_height
                || adds_unusable_blocks
                || state.as_ref().is_some_and(|state| state.improves_longest)
                || adds_to_backup(&log, longest, backups)?
                || adds_results(longest, backups)?
        }
        None => last_height > 0,
    };
    if !is_needed {
        return Ok(None);
    }
    let merge = Merge { sources: &sources, log: &log, epochs: &epochs, head_heights, state, later_snapshots };
    Ok(Some(Backup { is_merged: true, ..merge.create_backup(known_epochs, output_directory)? }))
}
