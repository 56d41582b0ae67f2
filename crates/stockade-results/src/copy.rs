//! Copies results and their certificates between data directories, for backups.
//!
//! Invariant: the target's results do not change, and the source is only read, so its replica may run.
//! Memory: the entries of one segment.

use std::{fs::File, io, path::Path, sync::Arc};

use stockade_types::HeightRanges;

use crate::{
    RESULT_DIRECTORY, ResultStore,
    buffer::copy_range,
    certificates::CertificateStore,
    files::{self, FileKind},
    inserted::InsertedSegments,
    segment::{Segment, StoredBlock},
};

const SEGMENT_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResultCopyReport {
    pub copied_block_count: u64,
    /// The blocks whose results are omitted, because they are damaged in the source.
    pub damaged_block_count: u64,
}

struct ResultCopy {
    target: ResultStore,
    max_height: u64,
    /// By the source.
    withdrawn_heights: HeightRanges,
    /// The heights that are not copied because of damage, unless the source has another entry for them.
    damaged_heights: HeightRanges,
    report: ResultCopyReport,
}

/// Durably adds the source's results up to `max_height` that the target lacks or has damaged. The target's replica must
/// not run. A source without results changes nothing, and an interrupted call can be repeated.
pub fn copy_results(
    source_data_directory: &Path,
    target_data_directory: &Path,
    max_height: u64,
) -> io::Result<ResultCopyReport> {
    let source = source_data_directory.join(RESULT_DIRECTORY);
    let mut copy = ResultCopy {
        target: ResultStore::open(target_data_directory, SEGMENT_BYTES)?,
        max_height,
        withdrawn_heights: files::list_withdrawn_heights(&source)?,
        damaged_heights: HeightRanges::default(),
        report: ResultCopyReport::default(),
    };
    // Elsewhere, the target can have right results, or get them from its peers.
    let appended_heights = HeightRanges::from(copy.target.get_last_height().saturating_add(1)..=max_height);
    for heights in copy.withdrawn_heights.compute_intersection(&appended_heights).iter_ranges() {
        copy.target.withdraw_range(heights)?;
    }
    for first_height in files::list_heights(&source, FileKind::Appended)? {
        let segment = match Segment::open(&source, FileKind::Appended, first_height, false) {
            _ if first_height > max_height => break,
            // It has just been pruned.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => Arc::new(result?),
        };
        let slot_count = segment.count_written_slots();
        let entries = segment.read_entries(0..slot_count);
        copy.report.damaged_block_count += u64::from(slot_count) - entries.len() as u64;
        copy.copy_blocks(entries.into_iter().map(|entry| StoredBlock { segment: segment.clone(), entry }))?;
    }
    copy.target.sync_results()?;
    let inserted = InsertedSegments::open(&source)?;
    for heights in inserted.list_spans() {
        copy.copy_blocks(inserted.list_blocks(heights, false)?.into_iter())?;
    }
    let certificates = CertificateStore::open(&source)?;
    for heights in certificates.list_spans().into_iter().filter(|heights| *heights.start() <= max_height) {
        copy.target.add_certificates(&certificates.list_certificates(&heights))?;
    }
    copy.report.damaged_block_count += copy.damaged_heights.count_heights();
    Ok(copy.report)
}

impl ResultCopy {
    fn copy_blocks(&mut self, blocks: impl Iterator<Item = StoredBlock>) -> io::Result<()> {
        let mut insertions = Vec::new();
        for block in blocks.filter(|block| block.entry.get_height() <= self.max_height) {
            let (entry, height) = (block.entry, block.entry.get_height());
            let is_appended = !block.segment.is_inserted() && height > self.target.get_last_height();
            // A withdrawal can be undone, so its results are copied with it.
            let is_withdrawn = self.withdrawn_heights.contains_height(height);
            if (is_withdrawn && !self.target.is_withdrawn(height)) || !self.target.lacks_entry(&entry)? {
                continue;
            }
            if !block.has_intact_body() {
                self.damaged_heights.insert_range(height..=height);
                continue;
            }
            self.damaged_heights.remove_range(height..=height);
            let write_body = move |file: &File, offset| {
                copy_range(&block.segment.file, entry.body_offset, entry.get_body_bytes(), file, offset)
            };
            if is_appended {
                self.target.appended.append_entry(entry, write_body)?;
                self.report.copied_block_count += 1;
            } else {
                insertions.push((entry, write_body));
            }
        }
        self.report.copied_block_count += self.target.insert_blocks(insertions)? as u64;
        Ok(())
    }
}
