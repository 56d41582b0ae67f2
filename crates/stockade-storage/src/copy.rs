//! Copies the log of a data directory that may be in use, and opens such a copy for reading.
//!
//! Invariants: the source is neither locked nor written. A copy is the log as of one commit, and has no signing state,
//! so a replica that starts on it rejoins. Its identity file is written last, so an interrupted copy is no log.
//! Memory: the list of segments.

use std::{
    fs::{self, File},
    io::{self, Read},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Digest, EpochProof, PublicKey, RecoveredState, SigningState};

use crate::{
    Reader, Replay, Shared, StorageConfig, StorageError,
    block_store::BlockStore,
    commit::{self, COMMIT_AREA_BYTES, Commit},
    disk::{self, AttachedFile, Disk, IDENTITY_FILE, LOG_DIRECTORY, PAGE_BYTES, SECTOR_BYTES},
    error::IoContext,
    findings::Findings,
    height_index::{HeightEntry, HeightIndex},
    id_index::IdIndex,
    layout::{EARLIER_LOG_DIRECTORY, FIRST_EARLIER_POSITION},
    recovery::recover_log,
    segment_name::{Segment, parse_segment_names},
    summary_copies::SummaryCopies,
};

/// A read that overlaps two syncs finds no complete commit, and is repeated.
const COMMIT_READ_ATTEMPTS: usize = 8;

/// A copy that is open for reading. Several processes may read one copy.
pub struct LogCopy {
    pub recovered: RecoveredState,
    /// The final blocks from `recovered.checkpoint.replay_from_height`, or else from height 1.
    pub replay: Replay,
    pub reader: Reader,
    /// Unlike those of `recovered`, they include the proofs above the final height.
    pub epoch_proofs: Vec<Arc<EpochProof>>,
}

/// The ends of a log at which its copy may lack records. Unlike a lost block in between, they leave no gap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UnreadEnds {
    /// The source may have fetched blocks that are in a gap of the copy, or below it.
    pub is_start_unread: bool,
    /// The source may have later blocks, unfinalized records or a prepare certificate that the copy lacks.
    pub is_end_unread: bool,
}

/// What [`copy_log_with_bad_sectors`] has read.
#[derive(Debug)]
pub struct CopyReport {
    /// The signing state of the copied commit.
    pub signing_state: Option<SigningState>,
    pub unread_ends: UnreadEnds,
}

/// What could not be read of one log.
#[derive(Default)]
struct ReadFailures {
    /// The first error of a bad sector.
    error: Option<StorageError>,
    /// The position after the last unreadable page of records.
    end_position: Option<u64>,
    /// Whether no copy of the newest commit is intact.
    lacks_commit: bool,
}

impl ReadFailures {
    /// Returns whether a read of `source` has hit a bad sector since the last call. Any other failed read is an error.
    fn record_bad_sector(&mut self, source: &Disk) -> Result<bool, StorageError> {
        source.find_bad_sector()?;
        Ok(source.check_reads().map_err(|error| self.error.get_or_insert(error)).is_err())
    }
}

/// Opens a result of [`copy_log`] without writing to it.
pub fn open_copy(directory: &Path, group_id: Digest) -> Result<LogCopy, StorageError> {
    let config = StorageConfig::new(directory, group_id, PublicKey([0; 32]));
    let blocks = Arc::new(BlockStore::open(Disk::open_read_only(directory, group_id)?)?);
    if blocks.segments.list_segments().is_empty() {
        return Err(io::ErrorKind::NotFound).add_context("find a segment in", &directory.join(LOG_DIRECTORY));
    }
    let (recovered, replay, appender) = recover_log(&blocks, &config)?;
    let reader = Reader::new(Arc::new(Shared::new(config, blocks, Box::new(drop))?));
    Ok(LogCopy { recovered, replay, reader, epoch_proofs: appender.list_epoch_proofs() })
}

/// Copies the log in `source_directory` to `target`, which must hold no block, and binds it to `target.public_key`.
/// Returns the signing state of the copied commit.
pub fn copy_log(
    source_directory: &Path,
    target: &StorageConfig,
) -> Result<Option<SigningState>, StorageError> {
    Ok(copy_directory(source_directory, target, false)?.signing_state)
}

/// Like [`copy_log`], but copies a bad sector as damage. Each lost record is either reported, or belongs to a height of
/// the copy, where a verification finds it.
pub fn copy_log_with_bad_sectors(
    source_directory: &Path,
    target: &StorageConfig,
) -> Result<CopyReport, StorageError> {
    copy_directory(source_directory, target, true)
}

fn copy_directory(
    source_directory: &Path,
    target: &StorageConfig,
    allows_bad_sectors: bool,
) -> Result<CopyReport, StorageError> {
    let source = Arc::new(Disk::open_read_only(source_directory, target.group_id)?);
    let _lock = disk::lock_directory(&target.directory)?;
    clear_empty_log(target)?;
    let (mut earlier_failures, mut main_failures) = (ReadFailures::default(), ReadFailures::default());
    copy_segments(&source, &target.directory, EARLIER_LOG_DIRECTORY, &mut earlier_failures)?;
    let signing_state = copy_segments(&source, &target.directory, LOG_DIRECTORY, &mut main_failures)?;
    for error in [earlier_failures.error, main_failures.error].into_iter().flatten() {
        if !allows_bad_sectors {
            return Err(error);
        }
        tracing::warn!(%error, "an unreadable sector is copied as damage");
    }

    let blocks = Arc::new(BlockStore::open(source.to_copy(&target.directory))?);
    for segments in [&blocks.earlier_segments, &blocks.segments] {
        segments.set_end_position(u64::MAX);
        // A later record of a height is a repair.
        for segment in segments.list_segments() {
            blocks.scan_blocks(segment, |stored, entry| {
                blocks.update_findings(&stored.block, stored.has_all_locations());
                blocks.heights.write_entry(stored.block.header.height, entry)
            })?;
        }
    }
    for height in Findings::open(source.clone()).get_damaged_ranges().iter_ranges().flatten() {
        blocks.findings.set_damaged(height, true);
    }
    recover_log(&blocks, target)?;
    if copy_entries_of_damaged_records(&source, &blocks)? {
        recover_log(&blocks, target)?;
    }
    // Nothing would reveal a lost block after the last record of either log.
    let extent = blocks.get_extent();
    let held_ranges = extent.get_held_ranges();
    let precedes_block = |end_position: u64, height, max_position| {
        blocks
            .read_entry(height)
            .is_ok_and(|entry| (end_position..max_position).contains(&entry.location.position))
    };
    let is_start_unread = (earlier_failures.end_position).is_some_and(|position| {
        !precedes_block(position, held_ranges.get_first_height().unwrap_or(0), u64::MAX)
    });
    let is_end_unread = main_failures.lacks_commit
        || (main_failures.end_position)
            .is_some_and(|position| !precedes_block(position, extent.stored_height, FIRST_EARLIER_POSITION));
    blocks.summaries.copy_missing_summaries(&SummaryCopies::open(&source), &held_ranges);
    blocks.findings.save_changes();
    blocks.heights.sync_entries()?;
    IdIndex::open(blocks.clone())?;
    blocks.disk.write_identity(target)?;
    Ok(CopyReport { signing_state, unread_ends: UnreadEnds { is_start_unread, is_end_unread } })
}

/// Copies the index entries that name damaged records at the ends of the gaps of `copy`, so that a lost record of the
/// earlier log is damage, as it is in the source. Returns whether there was one.
fn copy_entries_of_damaged_records(source: &Arc<Disk>, copy: &BlockStore) -> Result<bool, StorageError> {
    let Ok(source) = HeightIndex::open(source.clone()) else { return Ok(false) };
    let is_copied = |entry: &HeightEntry| copy.earlier_segments.contains_position(entry.location.position);
    let entries = source.read_entries_at_gap_ends(&copy.get_extent().gaps, u64::MAX, is_copied);
    entries.iter().try_for_each(|&(height, entry)| copy.heights.write_entry(height, entry))?;
    Ok(!entries.is_empty())
}

/// Deletes the identity and the log of a directory without blocks.
fn clear_empty_log(config: &StorageConfig) -> Result<(), StorageError> {
    let blocks = Arc::new(BlockStore::open(Disk::open_or_replace(config)?)?);
    recover_log(&blocks, config)?;
    let (directory, stored_height) = (&config.directory, blocks.get_extent().stored_height);
    if stored_height > 0 {
        return Err(StorageError::NotEmpty { directory: directory.clone(), stored_height });
    }
    for path in [LOG_DIRECTORY, EARLIER_LOG_DIRECTORY].map(|name| directory.join(name)) {
        fs::remove_dir_all(&path).add_context("delete", &path)?;
    }
    let path = directory.join(IDENTITY_FILE);
    fs::remove_file(&path).add_context("delete", &path)
}

pub fn list_segments(directory: &Path) -> Result<Vec<Segment>, StorageError> {
    let entries = match fs::read_dir(directory) {
        // A directory of format version 1 may have no earlier log.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result
            .and_then(|entries| entries.collect::<io::Result<Vec<_>>>())
            .add_context("list", directory)?,
    };
    Ok(parse_segment_names(entries.into_iter().filter_map(|entry| entry.file_name().into_string().ok())))
}

/// Copies one log, and repeats the missing part whenever pruning deletes one of its segments meanwhile.
fn copy_segments(
    source: &Disk,
    target_directory: &Path,
    log_name: &str,
    failures: &mut ReadFailures,
) -> Result<Option<SigningState>, StorageError> {
    let (source_log, target_log) = (source.directory.join(log_name), target_directory.join(log_name));
    disk::create_directory(&target_log)?;
    let mut finished_copies = std::collections::BTreeSet::new();
    'attempts: loop {
        let segments = list_segments(&source_log)?;
        let mut signing_state = None;
        for (index, &segment) in segments.iter().enumerate() {
            let [source_path, target_path] =
                [&source_log, &target_log].map(|log| log.join(segment.get_file_name()));
            let file = match File::open(&source_path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && !source_path.is_symlink() => {
                    continue 'attempts;
                }
                result => result.add_context("open", &source_path)?,
            };
            let input = AttachedFile::new(file, source_path)?;
            match segments.get(index + 1) {
                Some(next) if finished_copies.insert((segment, *next)) => {
                    let positions = segment.base..next.base;
                    disk::create_durably(&target_path, |output| {
                        copy_content(source, &input, positions, output, failures)
                    })?;
                }
                Some(_) => {}
                None => signing_state = copy_newest_segment(source, segment, &input, &target_path, failures)?,
            }
        }
        // A listing that overlaps pruning can miss a segment, which the next listing reveals.
        if list_segments(&source_log)?.starts_with(&segments) {
            for pruned in
                list_segments(&target_log)?.into_iter().filter(|copy| segments.binary_search(copy).is_err())
            {
                let path = target_log.join(pruned.get_file_name());
                fs::remove_file(&path).add_context("delete", &path)?;
            }
            return Ok(signing_state);
        }
    }
}

/// Copies the start of `input`, which has the log's `positions`. A bad sector becomes damage and updates
/// `failures`; any other failed read is an error.
fn copy_content(
    source: &Disk,
    input: &AttachedFile,
    positions: Range<u64>,
    mut output: &File,
    failures: &mut ReadFailures,
) -> io::Result<()> {
    let length = positions.end - positions.start;
    let result = io::copy(&mut (&input.file).take(length), &mut output);
    #[cfg(test)]
    let result = result.and(crate::tests::run_read_hook(&input.path, 0..length));
    if result.is_ok() {
        return Ok(());
    }
    let (length, mut buffer) = (length.min(input.file.metadata()?.len()), [0; PAGE_BYTES]);
    for offset in (0..length).step_by(PAGE_BYTES) {
        let page = &mut buffer[..(length - offset).min(PAGE_BYTES as u64) as usize];
        source.read_lossy(input, page, offset);
        if failures.record_bad_sector(source).map_err(io::Error::other)? && offset >= COMMIT_AREA_BYTES as u64
        {
            failures.end_position =
                failures.end_position.max(Some(positions.start + offset + page.len() as u64));
        }
        output.write_all_at(page, offset)?;
    }
    Ok(())
}

/// Copies the records of the newest commit, which no later write changes, under a commit without a signing state.
fn copy_newest_segment(
    source: &Disk,
    segment: Segment,
    input: &AttachedFile,
    target_path: &Path,
    failures: &mut ReadFailures,
) -> Result<Option<SigningState>, StorageError> {
    let commit = (0..COMMIT_READ_ATTEMPTS).find_map(|_| commit::recover_commit(source, input, segment.base));
    failures.record_bad_sector(source)?;
    failures.lacks_commit = commit.is_none();
    let file_length =
        input.file.metadata().add_context("inspect", &input.path)?.len().max(COMMIT_AREA_BYTES as u64);
    let length = commit.as_ref().map_or(file_length, |commit| commit.synced_length);
    let copied_commit = Commit { previous_length: length, synced_length: length, ..Commit::default() };
    let commit_area = commit::encode_commit_area(source, segment.base, &copied_commit)?;
    disk::create_durably(target_path, |output| {
        copy_content(source, input, segment.base..segment.base + length, output, failures)?;
        // A file that ends at its synced length would have a successor.
        output.set_len(length + SECTOR_BYTES as u64)?;
        output.write_all_at(&commit_area, 0)
    })?;
    Ok(commit.and_then(|commit| commit.signing_state))
}
