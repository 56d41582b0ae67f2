//! What a backup has besides its log, as its description lists it.
//!
//! Invariant: a result, proof or file that a backup was created with, or that damage kept out of it, is never reported as
//! merely absent.
//! Memory: one name per file of snapshots and results, and the ranges of the results' indexes.

use std::{collections::BTreeMap, fs, io, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use stockade_results::{RESULT_DIRECTORY, ResultIndexes, ResultLoss, inspect_results};
use stockade_types::{HeightRanges, is_bug_planted};

use crate::{RecoveryError, error::IoContext, snapshots::SNAPSHOT_DIRECTORY};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Contents {
    /// Of the snapshots and the results, by the path relative to the backup.
    file_sizes: BTreeMap<String, u64>,
    result_indexes: ResultIndexes,
    /// What damage in its sources has kept out of the backup.
    source_loss: ResultLoss,
}

/// A backup's results and files, compared with its description.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ContentReport {
    /// The messages whose results it holds.
    pub result_indexes: ResultIndexes,
    /// The messages whose results it also holds, but which its source had suspended or other members had contradicted.
    pub suspended_result_indexes: HeightRanges,
    /// What damage or missing files have taken, from the backup or from its source.
    pub lost_results: ResultLoss,
    /// The number of blocks whose results in the backup fail their checksums.
    pub damaged_result_block_count: u64,
    /// The files of snapshots and results that it was created with, and that are absent or shorter now.
    pub missing_files: Vec<String>,
    /// `false` for a backup of an earlier release, whose description lists no results and no snapshots.
    pub is_completeness_checked: bool,
    #[serde(skip)]
    pub(crate) result_bytes: u64,
}

fn list_file_sizes(directory: &Path) -> Result<BTreeMap<String, u64>, RecoveryError> {
    let mut file_sizes = BTreeMap::new();
    for name in [SNAPSHOT_DIRECTORY, RESULT_DIRECTORY] {
        let path = directory.join(name);
        let entries = match fs::read_dir(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result.add_context("list", &path)?,
        };
        for entry in entries {
            let entry = entry.add_context("list", &path)?;
            let size_bytes = fs::metadata(entry.path()).add_context("inspect", &entry.path())?.len();
            file_sizes.insert(format!("{name}/{}", entry.file_name().to_string_lossy()), size_bytes);
        }
    }
    Ok(file_sizes)
}

impl Contents {
    /// Lists the backup that is being created in `directory`, whose log ends before `end_index`.
    pub fn list_directory(
        directory: &Path,
        mut source_loss: ResultLoss,
        end_index: u64,
    ) -> Result<Self, RecoveryError> {
        let result_indexes =
            inspect_results(directory).add_context("read the results in", directory)?.indexes;
        source_loss.remove_held_results(&result_indexes);
        source_loss.result_indexes.remove_range(end_index..=u64::MAX);
        Ok(Self { file_sizes: list_file_sizes(directory)?, result_indexes, source_loss })
    }
}

impl ContentReport {
    /// Reads all results of the backup in `directory`, whose log ends before `end_index`.
    pub(crate) fn compare_directory(
        directory: &Path,
        described: Option<&Contents>,
        end_index: u64,
    ) -> Result<Self, RecoveryError> {
        let inspection = inspect_results(directory).add_context("read the results in", directory)?;
        let (mut loss, mut missing_files) = (inspection.loss, Vec::new());
        loss.result_indexes.remove_range(end_index..=u64::MAX);
        if let Some(described) = described.filter(|_| !is_bug_planted("backup_contents_are_not_compared")) {
            let ResultIndexes { stored, proven } = &described.result_indexes;
            loss.result_indexes = stored.compute_difference(&inspection.indexes.stored);
            loss.proof_indexes = (proven.compute_intersection(&inspection.indexes.stored))
                .compute_difference(&inspection.indexes.proven);
            let file_sizes = list_file_sizes(directory)?;
            let is_missing = |(name, size_bytes): &(&String, &u64)| file_sizes.get(*name) < Some(size_bytes);
            missing_files
                .extend(described.file_sizes.iter().filter(is_missing).map(|(name, _)| name.clone()));
        }
        described.into_iter().for_each(|described| loss.add_loss(&described.source_loss));
        Ok(Self {
            result_indexes: inspection.indexes,
            suspended_result_indexes: inspection.suspended_indexes,
            lost_results: loss,
            damaged_result_block_count: inspection.damaged_block_count,
            missing_files,
            is_completeness_checked: described.is_some(),
            result_bytes: inspection.size_bytes,
        })
    }
}

/// Returns one phrase for each part of `loss`, and for each of `missing_files`.
pub fn describe_losses(loss: &ResultLoss, missing_files: &[String]) -> Vec<String> {
    let ranges = [("results", &loss.result_indexes), ("proofs of the results", &loss.proof_indexes)];
    let ranges = ranges.into_iter().filter(|(_, indexes)| !indexes.is_empty());
    let files = loss.root_files.iter().map(|name| format!("the roots of results in {name}"));
    let files = files.chain(missing_files.iter().map(|name| format!("the missing or truncated file {name}")));
    ranges.map(|(name, indexes)| format!("the {name} at indexes {indexes}")).chain(files).collect()
}
