//! Copies results, their certificates and the kept roots between data directories, for backups.
//!
//! Invariant: the target's results do not change, and the source is only read, so its replica may run.
//! Memory: the entries of one segment, or the certificates of one file.

use std::{collections::BTreeSet, fs::File, io, path::Path, sync::Arc};

use stockade_types::{EpochChain, HeightRanges, ResultChain, is_bug_planted};

use crate::{
    RESULT_DIRECTORY, ResultLog, ResultStore,
    buffer::copy_range,
    certificates::{CertificateStore, chunk_by_window},
    entry::Entry,
    files::{self, FileKind},
    inserted::InsertedSegments,
    prover::covers_height,
    roots::RootStore,
    segment::{Segment, StoredBlock},
    valid_roots::ValidRoots,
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
    let damaged_slot_count = visit_segments(&source, |blocks| copy.copy_blocks(blocks))?;
    copy.target.sync_results()?;
    let certificates = CertificateStore::open(&source)?;
    for heights in certificates.list_spans().into_iter().filter(|heights| *heights.start() <= max_height) {
        copy.target.add_certificates(&certificates.list_records(&heights)?)?;
    }
    copy.target.roots.copy_records(&RootStore::open(&source)?, &copy.withdrawn_heights)?;
    copy.report.damaged_block_count += copy.damaged_heights.count_heights() + damaged_slot_count;
    Ok(copy.report)
}

/// Returns the number of blocks whose results in `data_directory` fail their checksums. It only reads.
pub fn count_damaged_blocks(data_directory: &Path) -> io::Result<u64> {
    let mut damaged_heights = HeightRanges::default();
    let damaged_slot_count = visit_segments(&data_directory.join(RESULT_DIRECTORY), |blocks| {
        for block in blocks {
            let height = block.entry.get_height();
            // An inserted entry comes later, and replaces a damaged one.
            match block.has_intact_body() {
                true => damaged_heights.remove_range(height..=height),
                false => damaged_heights.insert_range(height..=height),
            }
        }
        Ok(())
    })?;
    Ok(damaged_heights.count_heights() + damaged_slot_count)
}

/// Passes the entries of each appended segment in order, and then those of each inserted one. Returns the number of
/// damaged slots.
fn visit_segments(
    source: &Path,
    mut visit_blocks: impl FnMut(Vec<StoredBlock>) -> io::Result<()>,
) -> io::Result<u64> {
    let mut damaged_slot_count = 0;
    for first_height in files::list_heights(source, FileKind::Appended)? {
        let segment = match Segment::open(source, FileKind::Appended, first_height, false) {
            // It has just been pruned.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => Arc::new(result?),
        };
        let slot_count = segment.count_written_slots();
        let entries = segment.read_entries(0..slot_count);
        damaged_slot_count += u64::from(slot_count) - entries.len() as u64;
        visit_blocks(
            entries.into_iter().map(|entry| StoredBlock { segment: segment.clone(), entry }).collect(),
        )?;
    }
    let inserted = InsertedSegments::open(source)?;
    for heights in inserted.list_spans() {
        visit_blocks(inserted.list_blocks(heights, false)?)?;
    }
    Ok(damaged_slot_count)
}

/// Like [`copy_results`], for a source that is not trusted: it adds only results of blocks in `log` that a certificate with
/// current keys of `epochs` proves. Returns the number of those blocks.
pub fn copy_proven_results(
    source_data_directory: &Path,
    target_data_directory: &Path,
    log: &dyn ResultLog,
    epochs: &EpochChain,
) -> io::Result<u64> {
    let source = source_data_directory.join(RESULT_DIRECTORY);
    let (target, certificates) =
        (ResultStore::open(target_data_directory, SEGMENT_BYTES)?, CertificateStore::open(&source)?);
    let (withdrawn_heights, mut block_count) = (files::list_withdrawn_heights(&source)?, 0);
    visit_segments(&source, |blocks| {
        let (mut insertions, mut verified_statements) = (Vec::new(), BTreeSet::new());
        for stored in blocks {
            let block = stored.entry.to_block_results();
            let summary = log
                .read_summary(block.height)?
                .filter(|summary| summary.compute_digest() == block.summary_digest);
            let Some(summary) = summary.filter(|_| !withdrawn_heights.contains_height(block.height)) else {
                continue;
            };
            let certified =
                certificates.list_records(&(block.height..=block.height))?.into_iter().find(|certified| {
                    let certificate = &certified.certificate;
                    certified.blocks.binary_search(&block).is_ok()
                        && covers_height(certificate, epochs, block.height)
                        && !certificate.rests_on_retired_keys(epochs)
                        && (verified_statements.contains(&certificate.statement)
                            || certificate.verify(epochs).is_ok())
                        && certified.is_well_formed()
                });
            let Some(certified) = certified else { continue };
            if verified_statements.insert(certified.certificate.statement) {
                target.add_certificates(&[certified])?;
            }
            // The other fields of the source's entry are not proven.
            let chain = ResultChain {
                height: block.height,
                end_index: summary.get_end_index(),
                ..ResultChain::default()
            };
            let entry = Entry::new(chain, 0, block, summary.message_count, stored.entry.content_bytes);
            let has_certified_root = || {
                let tree = log
                    .read_message_ids(block.height)
                    .ok()
                    .flatten()
                    .and_then(|ids| stored.build_tree(summary.first_index, &ids));
                tree.is_some_and(|tree| tree.get_root() == block.root)
                    || is_bug_planted("restored_results_are_not_verified")
            };
            let is_ascending =
                insertions.last().is_none_or(|(last, _): &(Entry, _)| last.get_height() < block.height);
            if is_ascending && target.lacks_entry(&entry)? && stored.has_intact_body() && has_certified_root()
            {
                insertions.push((entry, move |file: &File, offset| {
                    copy_range(
                        &stored.segment.file,
                        stored.entry.body_offset,
                        entry.get_body_bytes(),
                        file,
                        offset,
                    )
                }));
            }
        }
        let proven = Vec::from_iter(insertions.iter().map(|(entry, _)| entry.to_block_results()));
        block_count += target.insert_blocks(insertions)? as u64;
        // The replica may prune these results before its reconciler has inspected them.
        let valid = ValidRoots::new(&target, epochs);
        chunk_by_window(&proven).try_for_each(|blocks| valid.add_blocks(blocks.to_vec()))
    })?;
    Ok(block_count)
}

impl ResultCopy {
    fn copy_blocks(&mut self, blocks: Vec<StoredBlock>) -> io::Result<()> {
        let mut insertions = Vec::new();
        for block in blocks.into_iter().filter(|block| block.entry.get_height() <= self.max_height) {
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
