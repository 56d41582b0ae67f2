//! Builds a log in a staging directory, and then makes it the log of a data directory.
//!
//! Invariants: a data directory gets the whole imported log or no block of it, wherever the import is interrupted. No
//! file that was derived from the previous log remains in use, and no stored block is deleted.
//! Memory: one write buffer.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use stockade_types::{EpochProof, HeightRanges, LogRecord};

use crate::{
    Reader, StorageConfig, StorageError,
    appender::Appender,
    block_store::BlockStore,
    disk::{self, AttachedFile, BALLAST_FILE, Disk, LOG_DIRECTORY},
    earlier_log::EarlierLog,
    error::IoContext,
    gaps::RangeStart,
    id_index::IdIndex,
    manifest::Manifest,
    recovery::recover_log_with_snapshots,
    summary_copies::SummaryCopies,
};

const STAGING_DIRECTORY: &str = "importing";
/// In the staging directory. It receives the replaced files of a log without blocks.
const DISCARD_DIRECTORY: &str = "discarded";
const LOCK_FILE: &str = "lock";

/// An import in progress. It locks the data directory, and dropping it deletes the staged files.
pub struct LogImport {
    /// The staging directory, which the caller fills like a data directory.
    pub staging: StorageConfig,
    /// The greatest height in the data directory's present log.
    pub stored_height: u64,
    directory: PathBuf,
    _lock: AttachedFile,
}

fn delete_path(path: &Path) -> Result<(), StorageError> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.add_context("delete", path),
    }
}

fn get_first_index(record: &LogRecord) -> Option<u64> {
    match record {
        LogRecord::Final(block) => Some(block.summary.first_index),
        _ => None,
    }
}

fn rename_durably(source: &Path, target: &Path) -> Result<(), StorageError> {
    fs::rename(source, target).add_context("rename", source)?;
    disk::sync_parent_directory(target)?;
    disk::sync_parent_directory(source)
}

/// Deletes the runs of the id index that cover a block above `max_height`, before those heights are reused.
pub fn delete_id_runs_above(directory: &Path, max_height: u64) -> Result<(), StorageError> {
    let _lock = disk::lock_directory(directory)?;
    let run_directory = directory.join("ids");
    for name in disk::list_files(&run_directory)? {
        let heights = name.split_once('.').and_then(|(stem, _)| disk::parse_file_name(stem, ""));
        if heights.is_none_or(|[_, end_height, _]| end_height > max_height + 1) {
            let path = run_directory.join(name);
            delete_path(&path)?;
            disk::sync_parent_directory(&path)?;
        }
    }
    Ok(())
}

impl Drop for LogImport {
    fn drop(&mut self) {
        // The next import deletes what remains.
        if !is_installing(&self.directory) {
            _ = delete_path(&self.staging.directory);
        }
    }
}

impl LogImport {
    /// Locks the data directory of `config`, and deletes the staged files of an interrupted import.
    pub fn start(config: &StorageConfig) -> Result<Self, StorageError> {
        let lock = disk::lock_directory(&config.directory)?;
        let directory = config.directory.join(STAGING_DIRECTORY);
        delete_path(&directory)?;
        let blocks = Arc::new(BlockStore::open(Disk::open_or_replace(config)?)?);
        recover_log_with_snapshots(&blocks, config, |_| Ok(None))?;
        let stored_height = blocks.get_extent().stored_height;
        // A bad sector may hide blocks, and the installation deletes a log that has none.
        if stored_height == 0 {
            blocks.disk.check_reads()?;
        }
        disk::create_directory(&directory)?;
        Ok(Self {
            staging: StorageConfig { directory, reserve_bytes: 0, ..config.clone() },
            stored_height,
            directory: config.directory.clone(),
            _lock: lock,
        })
    }

    /// Stages a log that starts at `first_height` and `first_index`. `records_by_height` yields the records in
    /// ascending order of height, and `None` for a block that stays damaged. Skipped heights become a gap, which extends
    /// to the next final record.
    pub fn write_log(
        &self,
        (first_height, first_index): (u64, u64),
        epoch_proofs: &[Arc<EpochProof>],
        records_by_height: impl Iterator<Item = (u64, Option<Vec<LogRecord>>)>,
    ) -> Result<(), StorageError> {
        let blocks = Arc::new(BlockStore::open(Disk::open(&self.staging)?)?);
        let segment_bytes = self.staging.get_segment_bytes();
        let mut manifest = Manifest { first_height, first_index, ..Manifest::default() };
        manifest.skip_heights_below(RangeStart { height: first_height, index: first_index });
        epoch_proofs.iter().for_each(|proof| manifest.add_epoch_proof(proof.clone()));
        blocks.segments.set_end_position(0);
        let earlier_log = EarlierLog::new(blocks.clone(), segment_bytes);
        let mut appender = Appender::new(blocks.clone(), segment_bytes, manifest, None, earlier_log)?;
        for (height, records) in records_by_height {
            let follows_gap = height > appender.manifest.stored_height + 1;
            let Some(records) = records else {
                if !follows_gap {
                    appender.skip_block(height)?;
                }
                continue;
            };
            if let Some(index) = records.iter().find_map(get_first_index).filter(|_| follows_gap) {
                appender.skip_heights_below(RangeStart { height, index })?;
            }
            records.into_iter().try_for_each(|record| appender.append_record(record))?;
            appender.publish_blocks()?;
        }
        appender.sync_records(None)?;
        blocks.findings.save_changes();
        blocks.heights.sync_entries()?;
        IdIndex::open(blocks.clone()).map(drop)
    }

    /// Takes from `source` the summary copies of the damaged blocks among `heights` and of their gaps, after [`Self::write_log`].
    pub fn copy_summaries(&self, source: &Reader, heights: &HeightRanges) -> Result<(), StorageError> {
        SummaryCopies::open(&Disk::open(&self.staging)?)
            .copy_missing_summaries(&source.get_blocks().summaries, heights);
        Ok(())
    }

    /// Replaces each file of the data directory by the staged one of its name. If the present log has a block, the
    /// replaced files are moved to `replaced-log-N`.
    pub fn install_log(self) -> Result<(), StorageError> {
        let directory = &self.directory;
        let archive = match self.stored_height {
            0 => self.staging.directory.join(DISCARD_DIRECTORY),
            _ => list_archive_paths(directory).find(|path| !path.exists()).expect("the range is unbounded"),
        };
        disk::create_directory(&archive)?;
        Disk::open_read_only(directory, self.staging.group_id)?
            .to_copy(&archive)
            .write_identity(&self.staging)?;
        // A directory without a log has no block, so the old log leaves first and the new one arrives last.
        rename_durably(&directory.join(LOG_DIRECTORY), &archive.join(LOG_DIRECTORY))?;
        move_staged_files(directory, &archive)
    }
}

fn list_archive_paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    (1..).map(|number| directory.join(format!("replaced-log-{number}")))
}

/// Returns the subdirectories of `directory` to which imports have moved a log with blocks, oldest first.
pub fn list_replaced_logs(directory: &Path) -> Vec<PathBuf> {
    list_archive_paths(directory).take_while(|path| path.exists()).collect()
}

/// Returns whether an installation has removed the old log, and not yet moved the new one.
fn is_installing(directory: &Path) -> bool {
    directory.join(STAGING_DIRECTORY).join(LOG_DIRECTORY).exists() && !directory.join(LOG_DIRECTORY).exists()
}

/// It can be repeated after an interruption.
fn move_staged_files(directory: &Path, archive: &Path) -> Result<(), StorageError> {
    let staging = directory.join(STAGING_DIRECTORY);
    let mut names = disk::list_files(&staging)?;
    names.retain(|name| ![BALLAST_FILE, DISCARD_DIRECTORY, LOCK_FILE].contains(&name.as_str()));
    names.sort_by_key(|name| name == LOG_DIRECTORY);
    for name in names {
        let path = directory.join(&name);
        if path.exists() {
            rename_durably(&path, &archive.join(&name))?;
        }
        rename_durably(&staging.join(&name), &path)?;
    }
    delete_path(&staging)
}

/// Completes an interrupted [`LogImport::install_log`]. The staged log then holds the only copy of the signing state.
pub fn finish_import(directory: &Path) -> Result<(), StorageError> {
    lock_and_finish_import(directory).map(drop)
}

/// Like [`finish_import`], but returns the lock. A log that is created before this step would hide the staged one.
pub(crate) fn lock_and_finish_import(directory: &Path) -> Result<AttachedFile, StorageError> {
    let lock = disk::lock_directory(directory)?;
    if !is_installing(directory) {
        return Ok(lock);
    }
    let discard_directory = directory.join(STAGING_DIRECTORY).join(DISCARD_DIRECTORY);
    let newest_archive = list_replaced_logs(directory).pop();
    let archive = newest_archive.filter(|_| !discard_directory.exists()).unwrap_or(discard_directory);
    move_staged_files(directory, &archive)?;
    Ok(lock)
}
