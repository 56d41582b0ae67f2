//! What the reconciler writes to the replica's own disk, and asks about it.
//!
//! Invariant: at most one [`DiskQuery`] is outstanding. Its answer also acknowledges the items that were output before it.
//! Memory: `MAX_UNSTORED_BYTES` and one block; per task, an inspection of [`MAX_INSPECTED_BYTES`] and one block.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use stockade_types::{Batch, DeliverySummary, Digest, HistoryReader};

use super::{block_copy::BlockCopy, wire::Purpose};
use crate::{history::MAX_HEADERS_PER_RESPONSE, tuning::reconciler::MAX_INSPECTED_BYTES};

/// Once all earlier items are readable, the driver answers it with [`Self::read_report`].
#[derive(Clone, Debug)]
pub struct DiskQuery(pub(super) Vec<Inspection>);

#[derive(Clone, Debug)]
pub struct DiskReport(pub(super) Vec<LocalBlocks>);

impl DiskQuery {
    pub fn read_report(self, reader: &dyn HistoryReader) -> DiskReport {
        DiskReport(self.0.into_iter().map(|inspection| inspection.read_blocks(reader)).collect())
    }
}

/// Asks which items of `heights` the disk has.
#[derive(Clone, Debug)]
pub(super) struct Inspection {
    pub purpose: Purpose,
    pub heights: RangeInclusive<u64>,
    /// Known if the heights above were just proven. They may not be stored yet.
    pub anchor: Option<Anchor>,
}

/// What the blocks above a range prove about it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Anchor {
    /// Of the range's highest block.
    pub summary_digest: Option<Digest>,
    /// The lowest later height with a certificate.
    pub certified_height: Option<u64>,
}

/// The result of an [`Inspection`].
#[derive(Clone, Debug)]
pub(super) struct LocalBlocks {
    pub purpose: Purpose,
    /// The highest of the requested heights, at least one.
    pub heights: RangeInclusive<u64>,
    pub anchor: Anchor,
    pub copies: BTreeMap<u64, BlockCopy>,
    /// Of the heights without a readable record.
    pub unverified_summaries: BTreeMap<u64, DeliverySummary>,
    /// Of the same heights.
    pub salvaged_batches: BTreeMap<u64, Vec<Bytes>>,
}

impl Inspection {
    fn read_blocks(self, reader: &dyn HistoryReader) -> LocalBlocks {
        let Self { purpose, heights, anchor } = self;
        let (last_height, mut size_bytes) = (*heights.end(), 0);
        let anchor = anchor.unwrap_or_else(|| read_anchor(reader, last_height));
        let (copies, unverified_summaries, salvaged_batches) = Default::default();
        let mut blocks = LocalBlocks {
            purpose,
            heights: heights.clone(),
            anchor,
            copies,
            unverified_summaries,
            salvaged_batches,
        };
        for height in heights.rev() {
            if let Some(copy) = read_copy(reader, height, purpose) {
                size_bytes += copy.count_bytes();
                blocks.copies.insert(height, copy);
            } else {
                let (summary, batches) =
                    (reader.read_unverified_summary(height), reader.read_salvaged_batches(height));
                size_bytes += count_encoded_bytes(&batches);
                blocks.unverified_summaries.extend(summary.map(|summary| (height, summary)));
                blocks.salvaged_batches.insert(height, batches);
            }
            if size_bytes >= MAX_INSPECTED_BYTES {
                blocks.heights = height..=last_height;
                break;
            }
        }
        blocks
    }
}

pub(super) fn count_encoded_bytes(batches: &[Bytes]) -> u64 {
    batches.iter().map(|encoding| encoding.len() as u64).sum()
}

fn read_copy(reader: &dyn HistoryReader, height: u64, purpose: Purpose) -> Option<BlockCopy> {
    let record = reader.read_final_block(height)?;
    let read_batch = |index: usize| {
        let encoding = reader.read_batches(height, index..index + 1)?.pop()?;
        let batch = Batch::decode(record.header.group_id, encoding).ok()?;
        (batch.to_tip() == record.batches[index]).then(|| Arc::new(batch))
    };
    let batch_count = if purpose == Purpose::Confirmation { 0 } else { record.batches.len() };
    let batches = (0..batch_count).map(read_batch).collect();
    Some(BlockCopy { batches, ..BlockCopy::new(&record, !record.is_unconfirmed()) })
}

/// Follows the stored summaries from the next readable record, or from the end of a pinned window, down to `height`.
fn read_anchor(reader: &dyn HistoryReader, height: u64) -> Anchor {
    let later_heights = height + 1..=height + MAX_HEADERS_PER_RESPONSE;
    let mut records = later_heights.filter_map(|height| reader.read_final_block(height)).peekable();
    let summary_digest = records.peek().and_then(|record| {
        (height + 1..record.header.height).rev().try_fold(record.summary.previous, |digest, height| {
            let summary = reader.read_unverified_summary(height)?;
            (summary.compute_digest() == digest).then_some(summary.previous)
        })
    });
    let summary_digest =
        summary_digest.or_else(|| Some(reader.read_pinned_summary(height)?.compute_digest()));
    let certified_height =
        records.find(|record| record.certificate.is_some()).map(|record| record.header.height);
    Anchor { summary_digest, certified_height }
}
