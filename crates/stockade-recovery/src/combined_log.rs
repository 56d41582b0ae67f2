//! Reads each block from the backup that has its most complete copy.
//!
//! Invariant: a record that damage separates from its backup's next certificate is returned only if the records of the
//! other backups link it to a certificate.
//! Memory: one summary per such record.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use stockade_types::{BlockProof, DeliverySummary, FinalBlock};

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

/// Returns whether `block` has a certificate that is valid in the epochs of one of `sources`.
fn has_valid_certificate(sources: &[&Backup], block: &FinalBlock) -> bool {
    block.certificate.as_deref().cloned().is_some_and(|certificate| {
        let proof = BlockProof { summaries: vec![block.summary], certificate };
        sources.iter().any(|source| proof.verify(&source.epochs).is_ok())
    })
}

/// Returns the summary at `height` if the verification of a source or its own certificate proves it.
fn read_proven_summary(sources: &[&Backup], height: u64) -> Option<DeliverySummary> {
    sources.iter().find_map(|source| {
        let block = source.read_block(height).ok().filter(|block| block.summary.height == height)?;
        (height <= source.certified_height || has_valid_certificate(sources, &block)).then_some(block.summary)
    })
}

/// Returns the summary that `child` covers, from a record or a summary copy of any of `sources`.
fn read_parent_summary(sources: &[&Backup], child: &DeliverySummary) -> Option<DeliverySummary> {
    let mut summaries = sources.iter().filter_map(|source| source.reader.read_parent_summary(child).ok());
    summaries.find(|summary| summary.compute_digest() == child.previous)
}

pub(crate) struct CombinedLog<'a> {
    sources: &'a [&'a Backup],
    /// The summaries of the records that are unproven in a source, and that the sources prove together.
    proven_summaries: BTreeMap<u64, DeliverySummary>,
}

impl<'a> CombinedLog<'a> {
    /// Each of `sources` must be verified, or have a certified height of 0.
    pub fn new(sources: &'a [&'a Backup]) -> Self {
        let reports = sources.iter().filter_map(|source| source.report.get());
        let heights: BTreeSet<_> =
            reports.flat_map(|report| report.unproven_heights.iter().copied()).collect();
        let mut proven_summaries = BTreeMap::new();
        let mut max_height = sources.iter().map(|source| source.certified_height).max().unwrap_or(0);
        for height in heights.into_iter().rev() {
            let descendant = (height..=max_height).find_map(|height| {
                proven_summaries.get(&height).copied().or_else(|| read_proven_summary(sources, height))
            });
            let summary = descendant.and_then(|descendant| {
                (height..descendant.height)
                    .try_fold(descendant, |child, _| read_parent_summary(sources, &child))
            });
            max_height = height;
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

    /// Returns the first whole and confirmed copy, or else the first whole copy, or else the first record with the
    /// intact batches of every copy. It has a certificate if any source has one.
    pub fn read_block(&self, height: u64) -> Option<WholeBlock> {
        let copies = self.sources.iter().filter_map(|source| self.read_copy(source, height));
        let whole_copies = copies.clone().filter(|copy| rank_damage(Some(copy)) == 0);
        let confirmed_copies = whole_copies.clone().filter(|(block, _)| !block.is_unconfirmed());
        let (mut block, mut batches) = confirmed_copies.chain(whole_copies).chain(copies.clone()).next()?;
        if batches.len() != block.batches.len() {
            let intact_batches =
                copies.filter(|(copy, _)| copy.header == block.header).flat_map(|(_, batches)| batches);
            let mut batches_by_tip: BTreeMap<_, _> =
                intact_batches.rev().map(|batch| (batch.to_tip(), batch)).collect();
            batches = block.batches.iter().filter_map(|tip| batches_by_tip.remove(tip)).collect();
        }
        if block.certificate.is_none() {
            // Above every certified height, a certificate can be of an epoch that only the merged log proves.
            let is_above_sources = self.sources.iter().all(|source| height > source.certified_height);
            let records = self.sources.iter().filter_map(|source| {
                source.read_block(height).ok().filter(|copy| {
                    height <= source.certified_height
                        || is_above_sources
                        || has_valid_certificate(self.sources, copy)
                })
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
