//! Merges fetched items with the intact local items of their heights.
//!
//! Invariant: storing an item makes no intact batch, certificate or confirmed record unreadable. A new record goes to
//! the log that has its predecessor, and the record of a missing height goes to the earlier log.
//! Rationale: a batch is written on arrival. Its record is written once the block is complete or the writer flushes, so
//! a block that arrives in many parts costs about one record per second.
//! Memory: [`MAX_PENDING_BLOCKS`] records of [`MAX_PENDING_BYTES`] in all, beyond which they are written.

use std::sync::Arc;

use stockade_types::{Batch, BlockProof, FinalBlock, HistoryItem, encode};

use crate::{
    StorageError,
    appender::Appender,
    gaps::MAX_GAPS,
    layout::FIRST_EARLIER_POSITION,
    pending_block::{PendingBlock, TargetLog, merge_records},
    queue::estimate_block_bytes,
    record::RecordKind,
    stored_block::StoredBlock,
};

const MAX_PENDING_BLOCKS: usize = 256;
const MAX_PENDING_BYTES: usize = 16 << 20;

impl Appender {
    /// See [`crate::Writer::store_items`].
    pub fn store_item(&mut self, item: HistoryItem) -> Result<(), StorageError> {
        match item {
            HistoryItem::Summary(summary) if summary.height <= self.manifest.stored_height => {
                self.blocks.summaries.write_sole_summary(&summary);
                Ok(())
            }
            HistoryItem::Summary(_) => Ok(()),
            HistoryItem::Record(block) => self.store_record(block),
            HistoryItem::Batch { height, batch } => self.store_batch(height, &batch),
            HistoryItem::Proof(proof) => self.store_proof(proof),
        }
    }

    /// Writes the records of the incomplete blocks, and makes every stored item durable and readable.
    pub fn flush_items(&mut self) -> Result<(), StorageError> {
        self.write_pending_blocks()?;
        self.blocks.summaries.sync_sole_summaries();
        self.earlier_log.publish_blocks()?;
        self.sync_records(None)?;
        self.blocks.findings.save_changes();
        Ok(())
    }

    fn write_pending_blocks(&mut self) -> Result<(), StorageError> {
        let pending_blocks = std::mem::take(&mut self.pending_blocks);
        pending_blocks.into_values().rev().try_for_each(|pending| self.write_block(pending))
    }

    /// Makes the newest record of `height` readable, unless it is pending.
    pub fn publish_height(&mut self, height: u64) -> Result<(), StorageError> {
        if self.earlier_log.has_unpublished_block(height) {
            self.earlier_log.publish_blocks()?;
        }
        if self.has_unpublished_block(height) { self.publish_blocks() } else { Ok(()) }
    }

    fn store_record(&mut self, block: Arc<FinalBlock>) -> Result<(), StorageError> {
        let height = block.header.height;
        if !(1..=self.manifest.stored_height).contains(&height) || self.exceeds_gap_limit(height) {
            return Ok(());
        }
        if let Some(pending) = self.pending_blocks.remove(&height) {
            self.write_block(pending)?;
        }
        self.publish_height(height)?;
        let local = self.blocks.read_uncached_block(height).ok();
        let stored = match &local {
            Some(local) => {
                self.check_same_block(&local.block, &block)?;
                local.with_record(merge_records(&local.block, &block))
            }
            None => self.blocks.salvage_batches(block),
        };
        let is_intact = !self.blocks.findings.is_damaged(height)
            && local.as_ref().is_some_and(|local| local.batch_locations == stored.batch_locations);
        let missing_indexes = if is_intact { Vec::new() } else { self.blocks.find_missing_batches(&stored) };
        let is_changed = local.is_none_or(|local| local.block != stored.block);
        self.update_block(self.create_pending_block(stored, missing_indexes, is_changed))
    }

    fn exceeds_gap_limit(&self, height: u64) -> bool {
        let (main_gaps, earlier_gaps) = (&self.manifest.tail.gaps, &self.earlier_log.gaps);
        let is_missing = |height| {
            main_gaps.contains_height(height)
                && earlier_gaps.contains_height(height)
                && !self.pending_blocks.contains_key(&height)
        };
        main_gaps.count_gaps() + earlier_gaps.count_gaps() > MAX_GAPS
            && (height - 1..=height + 1).all(is_missing)
    }

    fn create_pending_block(
        &self,
        stored: StoredBlock,
        missing_indexes: Vec<usize>,
        is_changed: bool,
    ) -> PendingBlock {
        let height = stored.block.header.height;
        let is_in_main_log = if self.earlier_log.gaps.contains_height(height) {
            !self.manifest.tail.gaps.contains_height(height)
        } else {
            self.blocks.read_entry(height).is_ok_and(|entry| entry.location.position < FIRST_EARLIER_POSITION)
        };
        let missing_batches =
            missing_indexes.into_iter().map(|index| (stored.block.batches[index].digest, index)).collect();
        let log = if is_in_main_log { TargetLog::Main } else { TargetLog::Earlier };
        PendingBlock { stored, missing_batches, log, is_changed }
    }

    /// Returns the newest record of `height`, unless it is missing or damaged.
    fn read_newest_record(&mut self, height: u64) -> Result<Option<Arc<FinalBlock>>, StorageError> {
        if let Some(pending) = self.pending_blocks.get(&height) {
            return Ok(Some(pending.stored.block.clone()));
        }
        self.publish_height(height)?;
        Ok(self.blocks.read_block(height).ok().map(|stored| stored.block.clone()))
    }

    fn store_batch(&mut self, height: u64, batch: &Batch) -> Result<(), StorageError> {
        let mut pending = match self.pending_blocks.remove(&height) {
            Some(pending) => pending,
            None => {
                self.publish_height(height)?;
                let Ok(local) = self.blocks.read_block(height) else { return Ok(()) };
                let index = local.block.batches.iter().position(|tip| tip.digest == batch.digest);
                let is_intact = |&index: &usize| {
                    self.blocks.read_batch(&local, index).is_ok_and(|encoding| encoding == batch.encoding)
                };
                let Some(index) = index.filter(|index| !is_intact(index)) else { return Ok(()) };
                let missing_indexes = [self.blocks.find_missing_batches(&local), vec![index]].concat();
                self.create_pending_block(StoredBlock::clone(&local), missing_indexes, false)
            }
        };
        if let Some(index) = pending.missing_batches.remove(&batch.digest) {
            let parts: [&[u8]; 2] = [&batch.digest.0, &batch.encoding];
            pending.stored.batch_locations[index] = match pending.log {
                TargetLog::Main => self.append_body(RecordKind::Batch, &parts)?,
                TargetLog::Earlier => self.earlier_log.append_body(
                    height,
                    RecordKind::Batch,
                    &parts,
                    &self.manifest.tail.gaps,
                )?,
            };
            pending.is_changed = true;
        }
        self.update_block(pending)
    }

    /// Writes the record of `pending` if the block is complete, and otherwise waits for more of its batches.
    fn update_block(&mut self, pending: PendingBlock) -> Result<(), StorageError> {
        if pending.missing_batches.is_empty() {
            return self.write_block(pending);
        }
        self.pending_blocks.insert(pending.stored.block.header.height, pending);
        let sizes = self.pending_blocks.values().map(|pending| estimate_block_bytes(&pending.stored.block));
        if sizes.len() > MAX_PENDING_BLOCKS || (sizes.len() > 1 && sizes.sum::<usize>() > MAX_PENDING_BYTES) {
            self.write_pending_blocks()?;
        }
        Ok(())
    }

    pub fn write_block(&mut self, pending: PendingBlock) -> Result<(), StorageError> {
        let PendingBlock { stored, missing_batches, log, is_changed } = pending;
        let is_complete = missing_batches.is_empty();
        match log {
            _ if !is_changed => {
                self.blocks.update_findings(&stored.block, is_complete);
                Ok(())
            }
            TargetLog::Main => self.append_stored_block(stored, is_complete, false),
            TargetLog::Earlier => {
                self.manifest.tail.proofs.remove_obsolete_proofs(&stored.block);
                self.earlier_log.append_block(stored, is_complete, &self.manifest.tail.gaps)
            }
        }
    }

    fn store_proof(&mut self, proof: Arc<BlockProof>) -> Result<(), StorageError> {
        let block = self.read_newest_record(proof.certificate.block.height)?;
        if block.is_some_and(|block| block.certificate.is_some()) {
            return Ok(());
        }
        self.append_body(RecordKind::Proof, &[&encode(&proof)])?;
        Arc::make_mut(&mut self.manifest.tail.proofs).insert_proof(proof.clone());
        self.publish_blocks()?;
        let extent = self.blocks.get_extent();
        let summary = (proof.summaries.iter().rev())
            .take_while(|summary| summary.height > extent.certified_height)
            .filter(|summary| summary.height <= extent.final_height)
            .find(|summary| {
                self.blocks.read_block(summary.height).is_ok_and(|stored| stored.block.summary == **summary)
            });
        self.blocks.update_extent(|extent| {
            extent.proofs = self.manifest.tail.proofs.clone();
            extent.certified_height = summary.map_or(extent.certified_height, |summary| summary.height);
        });
        Ok(())
    }
}
