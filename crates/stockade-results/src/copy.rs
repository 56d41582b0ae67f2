//! Copies results between data directories, for backups.
//!
//! Invariant: the target's results do not change, and the source is only read, so its replica may run.

use std::{fs, io, ops::RangeInclusive, path::Path};

use crate::{RESULT_DIRECTORY, ResultStore, buffer::copy_range, files, segment::Segment};

const SEGMENT_BYTES: u64 = 64 << 20;
/// Below the target's results. It takes the place of a data directory for those that precede them.
const STAGING_DIRECTORY: &str = "staging";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResultCopyReport {
    pub copied_block_count: u64,
    /// The blocks whose results are omitted, because they are damaged in the source.
    pub damaged_block_count: u64,
}

/// Durably adds the source's results up to `max_height` that are below or above all those of the target, whose replica
/// must not run. A source without results changes nothing, and an interrupted call can be repeated.
pub fn copy_results(
    source_data_directory: &Path,
    target_data_directory: &Path,
    max_height: u64,
) -> io::Result<ResultCopyReport> {
    let [source, directory] =
        [source_data_directory, target_data_directory].map(|path| path.join(RESULT_DIRECTORY));
    let (target, mut report) =
        (ResultStore::open(target_data_directory, SEGMENT_BYTES)?, ResultCopyReport::default());
    if let Some(&first_height) = files::list_files(&directory)?.0.first() {
        let staging = directory.join(STAGING_DIRECTORY);
        if staging.exists() {
            fs::remove_dir_all(&staging)?;
        }
        fs::create_dir(&staging)?;
        let heights = 1..=max_height.min(first_height.saturating_sub(1));
        copy_withdrawals(&source, &target, &heights)?;
        append_results(&source, &ResultStore::open(&staging, SEGMENT_BYTES)?, heights, &mut report)?;
        let staged = staging.join(RESULT_DIRECTORY);
        // In this order, a repeated call finds the rest below the target's first segment.
        for height in files::list_files(&staged)?.0.into_iter().rev() {
            fs::rename(
                files::get_segment_path(&staged, height),
                files::get_segment_path(&directory, height),
            )?;
            files::sync_names(&directory)?;
        }
        fs::remove_dir_all(&staging)?;
    }
    let heights = target.get_last_height().saturating_add(1)..=max_height;
    copy_withdrawals(&source, &target, &heights)?;
    append_results(&source, &target, heights, &mut report).map(|()| report)
}

fn copy_withdrawals(source: &Path, target: &ResultStore, heights: &RangeInclusive<u64>) -> io::Result<()> {
    files::list_files(source)?.1.iter_ranges().try_for_each(|withdrawn| {
        target.withdraw_range(*withdrawn.start().max(heights.start())..=*withdrawn.end().min(heights.end()))
    })
}

fn append_results(
    source: &Path,
    target: &ResultStore,
    heights: RangeInclusive<u64>,
    report: &mut ResultCopyReport,
) -> io::Result<()> {
    let first_heights = files::list_files(source)?.0;
    let skipped_count = first_heights.partition_point(|height| height <= heights.start()).saturating_sub(1);
    for &first_height in first_heights[skipped_count..].iter().take_while(|height| *height <= heights.end()) {
        let segment = match Segment::open(source, first_height, false) {
            // It has just been pruned.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        for slot in 0..segment.count_written_slots() {
            match segment.read_entry(slot) {
                Some(entry) if entry.get_height() > *heights.end() => break,
                Some(entry) if entry.get_height() <= target.get_last_height() => {}
                Some(entry) if segment.has_intact_body(&entry) => {
                    target.append_entry(entry, |file, offset| {
                        copy_range(&segment.file, entry.body_offset, entry.get_body_bytes(), file, offset)
                    })?;
                    report.copied_block_count += 1;
                }
                _ => report.damaged_block_count += 1,
            }
        }
    }
    target.sync_results()
}
