//! A disk whose items can be removed one by one. It merges stored items as storage does.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use bytes::Bytes;
use stockade_types::*;

use super::fixture::History;
use crate::StoredHistory;

#[derive(Clone, Default)]
pub struct MemoryDisk {
    held_ranges: HeightRanges,
    pub records: BTreeMap<u64, Arc<FinalBlock>>,
    /// By height and digest.
    pub batches: BTreeMap<(u64, Digest), Bytes>,
    pub summaries: BTreeMap<u64, DeliverySummary>,
    pub proofs: Vec<Arc<BlockProof>>,
    pub has_retention: bool,
}

impl MemoryDisk {
    /// Returns a disk with the blocks of `history` at `heights`.
    pub fn new(history: &History, heights: RangeInclusive<u64>) -> Self {
        let mut disk = Self::default();
        for (record, batches) in
            history.blocks.iter().filter(|(record, _)| heights.contains(&record.header.height))
        {
            disk.insert_block(FinalBlock::clone(record), batches.clone());
        }
        disk
    }

    fn insert_block(&mut self, record: FinalBlock, batches: Vec<Bytes>) {
        let height = record.header.height;
        self.held_ranges.insert_range(height..=height);
        self.summaries.insert(height, record.summary);
        self.batches.extend(record.batches.iter().map(|tip| (height, tip.digest)).zip(batches));
        self.records.insert(height, Arc::new(record));
    }

    /// Replaces the block at `height`, which must be intact.
    pub fn edit_block(&mut self, height: u64, edit: impl FnOnce(&mut FinalBlock, &mut Vec<Bytes>)) {
        let mut record = FinalBlock::clone(&self.records[&height]);
        let mut batches = self.read_batches(height, 0..record.batches.len()).unwrap();
        edit(&mut record, &mut batches);
        self.insert_block(record, batches);
    }

    pub fn damage_batch(&mut self, height: u64, index: usize) {
        self.batches.remove(&(height, self.records[&height].batches[index].digest));
    }

    pub fn damage_record(&mut self, height: u64) {
        self.records.remove(&height);
        self.batches.retain(|&(batch_height, _), _| batch_height != height);
    }

    pub fn prune_below(&mut self, height: u64) {
        self.held_ranges.remove_range(0..=height - 1);
        self.records = self.records.split_off(&height);
        self.batches = self.batches.split_off(&(height, Digest::ZERO));
    }

    /// Returns whether each batch of the record at `height` is readable.
    pub fn list_readable_batches(&self, height: u64) -> Vec<bool> {
        self.records[&height]
            .batches
            .iter()
            .map(|tip| self.batches.contains_key(&(height, tip.digest)))
            .collect()
    }

    pub fn store_item(&mut self, item: HistoryItem) {
        match item {
            HistoryItem::Summary(summary) => _ = self.summaries.insert(summary.height, summary),
            HistoryItem::Record(record) => {
                let stored = self.records.get(&record.header.height);
                assert!(!record.is_unconfirmed() || stored.is_none_or(|stored| stored.is_unconfirmed()));
                self.insert_block(FinalBlock::clone(&record), Vec::new());
            }
            HistoryItem::Batch { height, batch } => {
                _ = self.batches.insert((height, batch.digest), batch.encoding.clone())
            }
            HistoryItem::Proof(proof) => self.proofs.push(proof),
        }
    }

    pub fn describe_history(&self, final_height: u64) -> StoredHistory {
        let is_damaged = |height: &u64| {
            !self.records.contains_key(height) || self.list_readable_batches(*height).contains(&false)
        };
        let unconfirmed_records = self.records.iter().filter(|(_, record)| record.is_unconfirmed());
        StoredHistory {
            first_height: self
                .held_ranges
                .find_range(final_height)
                .map_or(final_height + 1, |range| *range.start()),
            final_height,
            stored_height: final_height,
            held_ranges: self.held_ranges.clone(),
            damaged_ranges: self.held_ranges.iter_ranges().flatten().filter(is_damaged).collect(),
            unconfirmed_ranges: unconfirmed_records.map(|(&height, _)| height).collect(),
            ..StoredHistory::default()
        }
    }
}

impl HistoryReader for MemoryDisk {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.records.get(&height).cloned()
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        let tips = self.records.get(&height)?.batches.get(batch_indexes)?;
        tips.iter().map(|tip| self.batches.get(&(height, tip.digest)).cloned()).collect()
    }

    fn read_unverified_summary(&self, height: u64) -> Option<DeliverySummary> {
        self.summaries.get(&height).copied()
    }

    fn read_salvaged_batches(&self, height: u64) -> Vec<Bytes> {
        self.batches.iter().filter(|(key, _)| key.0 == height).map(|(_, encoding)| encoding.clone()).collect()
    }

    fn read_proof(&self, height: u64) -> Option<BlockProof> {
        self.proofs
            .iter()
            .find(|proof| proof.summaries[0].height == height)
            .map(|proof| BlockProof::clone(proof))
    }
}
