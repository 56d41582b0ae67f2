//! Copies results between data directories, for backups.
//!
//! Invariant: the target's results do not change, and the source is only read, so its replica may run.

use std::{io, path::Path};

use crate::{RESULT_DIRECTORY, ResultStore, buffer::copy_range, files, segment::Segment};

const SEGMENT_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResultCopyReport {
    pub copied_block_count: u64,
    /// The blocks whose results are omitted, because they are damaged in the source.
    pub damaged_block_count: u64,
}

/// Durably appends the source's results up to `max_height` that are above those of the target, whose replica must not
/// run. A source without results changes nothing.
pub fn copy_results(
    source_data_directory: &Path,
    target_data_directory: &Path,
    max_height: u64,
) -> io::Result<ResultCopyReport> {
    let directory = source_data_directory.join(RESULT_DIRECTORY);
    let (first_heights, withdrawn) = files::list_files(&directory)?;
    let target = ResultStore::open(target_data_directory, SEGMENT_BYTES)?;
    let (mut report, first_new_height) = (ResultCopyReport::default(), target.get_last_height() + 1);
    for heights in withdrawn.iter_ranges() {
        target.withdraw_range(first_new_height.max(*heights.start())..=max_height.min(*heights.end()))?;
    }
    let skipped_count = first_heights.partition_point(|&height| height <= first_new_height).saturating_sub(1);
    for &first_height in first_heights[skipped_count..].iter().take_while(|&&height| height <= max_height) {
        let segment = match Segment::open(&directory, first_height, false) {
            // It has just been pruned.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        for slot in 0..segment.count_written_slots() {
            match segment.read_entry(slot) {
                Some(entry) if entry.get_height() > max_height => break,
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
    target.sync_results().map(|()| report)
}
