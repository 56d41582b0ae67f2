//! Reads each block from the backup that has its most complete copy.
//!
//! Invariant: a record that damage separates from its backup's next certificate is returned only if the records of the
//! other backups link it to a certificate.
//! Memory: one summary per such record.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use stockade_types::{DeliverySummary, FinalBlock};

use crate::{
    Backup,
    backup::{WholeBlock, read_intact_batches},
};

/// Returns 0 for a whole block, 1 if it lacks a batch, and 2 if it lacks its record too.
pub(crate) fn rank_damage(copy: Option<&WholeBlock>) -> u64 {
    copy.map_or(2, |(block, batches)| u64::from(batches.len() != block.batches.len()))
}

/// Returns the stored record at `height` if it matches its own summary, which the caller must prove.
fn read_unproven_record(source: &Backup, height: u64) -> Option<Arc<FinalBlock>> {
    source.report.get()?.unproven_heights.get(&height)?;
    let block = source.reader.read_block(height).ok()?;
    block.verify_summary(source.epochs.get_group_id()).is_ok().then_some(block)
}

pub(crate) struct CombinedLog<'a> {
    sources: &'a [&'a Backup],
    /// The summaries of the records that are unproven in a source, and that the sources prove together.
    proven_summaries: BTreeMap<u64, DeliverySummary>,
}

impl<'a> CombinedLog<'a> {
    /// `sources` must be verified.
    pub fn new(sources: &'a [&'a Backup]) -> Self {
        let reports = sources.iter().filter_map(|source| source.report.get());
        let heights: BTreeSet<_> =
            reports.flat_map(|report| report.unproven_heights.iter().copied()).collect();
        let read_summary = |height| {
            let certified = sources.iter().filter(|source| height <= source.certified_height);
            certified.filter_map(|source| source.read_block(height).ok()).map(|block| block.summary).next()
        };
        let mut proven_summaries = BTreeMap::new();
        for height in heights.into_iter().rev() {
            let summary = read_summary(height).or_else(|| {
                let child = read_summary(height + 1).or(proven_summaries.get(&(height + 1)).copied())?;
                let records = sources.iter().filter_map(|source| read_unproven_record(source, height));
                records.map(|block| block.summary).find(|summary| summary.compute_digest() == child.previous)
            });
            proven_summaries.extend(summary.map(|summary| (height, summary)));
        }
        Self { sources, proven_summaries }
    }

    fn read_copy(&self, source: &Backup, height: u64) -> Option<WholeBlock> {
        source.read_intact_parts(height).ok().or_else(|| {
            let summary = self.proven_summaries.get(&height)?;
            let block = read_unproven_record(source, height).filter(|block| block.summary == *summary)?;
            let batches = read_intact_batches(&source.reader, &block);
            Some((block, batches))
        })
    }

    /// Returns the first whole and confirmed copy, or else the first whole copy, or else the first record. It has a
    /// certificate if any source has one.
    pub fn read_block(&self, height: u64) -> Option<WholeBlock> {
        let copies = self.sources.iter().filter_map(|source| self.read_copy(source, height));
        let whole_copies = copies.clone().filter(|copy| rank_damage(Some(copy)) == 0);
        let confirmed_copies = whole_copies.clone().filter(|(block, _)| !block.is_unconfirmed());
        let (mut block, batches) = confirmed_copies.chain(whole_copies).chain(copies).next()?;
        if block.certificate.is_none() {
            let records = self.sources.iter().filter_map(|source| {
                source.read_block(height).ok().filter(|_| height <= source.certified_height)
            });
            if let Some(certificate) =
                records.filter(|copy| copy.summary == block.summary).find_map(|copy| copy.certificate.clone())
            {
                Arc::make_mut(&mut block).certificate = Some(certificate);
            }
        }
        Some((block, batches))
    }
}
