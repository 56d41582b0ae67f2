//! A second copy of each block's summary: one sparse file with the encoding at offset `124 * height`.
//!
//! Rationale: the proof of a block can need every later summary of its epoch, and no peer can repair a block that only
//! an archive still has. Neither a damaged record nor a gap may make the earlier blocks unprovable. The summaries of
//! pruned blocks are therefore kept, up to [`crate::layout::MAX_PRUNED_SUMMARY_BYTES`]: an archive that missed those blocks fetches them.
//! Invariant: a copy is used only if it has the digest that the next summary states. The file therefore needs no
//! checksum and no sync, and a failed read or write only loses a copy, which the scrub writes again. Only the
//! summaries of missing and damaged records are synced.
//! Memory: none.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, MetadataExt},
    sync::atomic::{AtomicBool, Ordering},
};

use stockade_types::{DeliverySummary, HeightRanges, encode};

use crate::{
    disk::{self, Disk},
    layout::SUMMARY_ENTRY_BYTES,
};

pub fn read_summary_entry(file: &File, height: u64) -> Option<DeliverySummary> {
    let mut entry = [0; SUMMARY_ENTRY_BYTES as usize];
    file.read_exact_at(&mut entry, height.checked_mul(SUMMARY_ENTRY_BYTES)?).ok()?;
    borsh::from_slice(&entry).ok().filter(|summary: &DeliverySummary| summary.height == height)
}

pub fn write_summary_entry(file: &File, summary: &DeliverySummary) -> io::Result<()> {
    file.write_all_at(&encode(summary), summary.height.saturating_mul(SUMMARY_ENTRY_BYTES))
}

pub struct SummaryCopies {
    /// `None` if the file cannot be opened.
    file: Option<File>,
    /// Whether a summary without an intact record is not yet synced.
    needs_sync: AtomicBool,
}

impl SummaryCopies {
    pub fn open(disk: &Disk) -> Self {
        let path = disk.directory.join("summaries");
        let file = if disk.is_read_only {
            File::open(path).ok()
        } else {
            let result = disk::open_or_create(&path);
            result.inspect_err(|error| tracing::warn!(%error, "block summaries get no second copy")).ok()
        };
        Self { file, needs_sync: AtomicBool::new(false) }
    }

    /// Returns the allocated size of the file.
    pub fn get_used_bytes(&self) -> u64 {
        self.file.as_ref().and_then(|file| file.metadata().ok()).map_or(0, |metadata| metadata.blocks() * 512)
    }

    pub fn read_unverified_summary(&self, height: u64) -> Option<DeliverySummary> {
        read_summary_entry(self.file.as_ref()?, height)
    }

    pub fn write_summary(&self, summary: &DeliverySummary) {
        if let Some(file) = &self.file
            && let Err(error) = write_summary_entry(file, summary)
        {
            tracing::debug!(%error, height = summary.height, "cannot write the copy of a block summary");
        }
    }

    /// Writes a summary that no scrub could write again, because its record is missing or damaged.
    pub fn write_sole_summary(&self, summary: &DeliverySummary) {
        self.write_summary(summary);
        self.needs_sync.store(true, Ordering::Relaxed);
    }

    pub fn sync_sole_summaries(&self) {
        if self.needs_sync.swap(false, Ordering::Relaxed)
            && let Some(Err(error)) = self.file.as_ref().map(File::sync_data)
        {
            tracing::warn!(%error, "cannot sync the copies of the block summaries");
        }
    }

    /// Writes `summary` unless its copy is intact.
    pub fn restore_summary(&self, summary: &DeliverySummary) {
        if self.read_unverified_summary(summary.height).as_ref() != Some(summary) {
            self.write_summary(summary);
        }
    }

    /// Takes from `source` the summaries of `heights` that this file lacks, or of which only `source` has the one that the
    /// next summary states. It also takes the run of summaries directly below each range, which can cross its gap.
    pub fn copy_missing_summaries(&self, source: &Self, heights: &HeightRanges) {
        let is_better = |summary: &DeliverySummary| {
            self.read_unverified_summary(summary.height).is_none_or(|stored| {
                stored != *summary
                    && (self.read_unverified_summary(summary.height + 1))
                        .is_some_and(|child| child.previous == summary.compute_digest())
            })
        };
        let read_summary = |height| source.read_unverified_summary(height);
        let mut lower_ranges = heights.iter_ranges().rev().skip(1);
        for range in heights.iter_ranges().rev() {
            let gap_start = lower_ranges.next().map_or(1, |lower_range| lower_range.end() + 1);
            let gap_summaries = (gap_start..*range.start()).rev().map_while(read_summary);
            (range.rev().filter_map(read_summary).chain(gap_summaries))
                .filter(is_better)
                .for_each(|summary| self.write_sole_summary(&summary));
        }
        self.sync_sole_summaries();
    }

    pub fn discard_summaries_below(&self, height: u64) {
        self.file.iter().for_each(|file| disk::discard_prefix(file, height * SUMMARY_ENTRY_BYTES));
    }
}
