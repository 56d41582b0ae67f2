//! The read interface.
//!
//! Invariant: a returned message was hashed and has the id that its block lists.
//! Memory: a call holds its result and one batch.

use std::{
    ops::{Range, RangeInclusive},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::{Buf, Bytes};
use stockade_types::{
    BATCH_PREFIX_BYTES, BlockProof, DeliverySummary, Digest, FinalBlock, HistoryReader, Message,
    read_message_prefix,
};

use crate::{
    DiskUsage, IdLookup, ReadError, Shared, StorageError,
    block_store::{MAX_DAMAGED_HEIGHTS, StoredBlock},
    summary_copies::SummaryCopies,
};

/// Methods named `read_*`, `find_*` and `wait_*` block on the disk; those named `get_*` do not.
#[derive(Clone)]
pub struct Reader {
    shared: Arc<Shared>,
}

/// The unread messages of the batch that [`Reader::read_messages`] read last.
struct BatchCursor {
    batch_index: u32,
    entry_index: u32,
    unread_body: Bytes,
}

impl Reader {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared }
    }

    pub(crate) fn get_summary_copies(&self) -> &SummaryCopies {
        &self.shared.blocks.summaries
    }

    /// Returns the height of the newest readable block that the replica has replayed or appended; 0 if none.
    pub fn get_final_height(&self) -> u64 {
        self.shared.blocks.get_extent().final_height
    }

    /// Returns the greatest stored height. It exceeds the final height after a start that damage has set back;
    /// the intact blocks in between can still be read, so that peers can fetch them.
    pub fn get_stored_height(&self) -> u64 {
        self.shared.blocks.get_extent().stored_height
    }

    /// Returns the height of the newest final block that has a certificate; 0 if none. Blocks up to it have a proof.
    pub fn get_certified_height(&self) -> u64 {
        self.shared.blocks.get_extent().certified_height
    }

    /// Returns the index that follows the last message of the final height.
    pub fn get_message_count(&self) -> u64 {
        self.shared.blocks.get_extent().message_count
    }

    /// Returns the lowest height that is not pruned.
    pub fn get_first_height(&self) -> u64 {
        self.shared.blocks.get_extent().first_height
    }

    /// Returns the first height, the number of blocks from it on that are [`FinalBlock::is_unconfirmed`], and
    /// `summary.previous` of the first block. That is `None` after pruning, and while the block is damaged.
    pub fn get_log_start(&self) -> (u64, u64, Option<Digest>) {
        let extent = self.shared.blocks.get_extent();
        let parent = extent.first_parent.filter(|&(height, _)| height == extent.first_height);
        let unconfirmed_count = (extent.unconfirmed_height + 1).saturating_sub(extent.first_height);
        (extent.first_height, unconfirmed_count, parent.map(|(_, digest)| digest))
    }

    /// Returns the lowest message index that is not pruned.
    pub fn get_first_index(&self) -> u64 {
        self.shared.blocks.get_extent().first_index
    }

    /// Returns whether the scrub has read every block that was stored at the start, and has listed their damage.
    pub fn has_finished_first_scrub(&self) -> bool {
        self.shared.blocks.has_finished_first_scrub.load(Ordering::Acquire)
    }

    /// Raises the rate of the scrub while `is_awaited`.
    pub fn set_scrub_awaited(&self, is_awaited: bool) {
        self.shared.blocks.is_scrub_awaited.store(is_awaited, Ordering::Relaxed);
    }

    /// Returns the heights that await [`crate::Writer::repair_block`], in ascending order; at most 1,024.
    pub fn get_damaged_heights(&self) -> Vec<u64> {
        self.shared.blocks.get_damaged_heights()
    }

    /// Returns the heights that were repaired with a record that [`FinalBlock::is_unconfirmed`]; at most 1,024.
    pub fn get_unconfirmed_repairs(&self) -> Vec<u64> {
        self.shared.blocks.get_unconfirmed_repairs()
    }

    /// Fails if a read has failed since the last call, in which case a block that seemed damaged may be intact.
    pub fn check_reads(&self) -> Result<(), StorageError> {
        self.shared.blocks.disk.check_reads()
    }

    /// Returns the size of the log and its indexes. Unlike [`Self::get_disk_usage`], it also works for a read-only copy.
    pub fn get_used_bytes(&self) -> u64 {
        self.shared.get_used_bytes()
    }

    /// Returns the usage as of the last measurement, which is repeated four times per second.
    pub fn get_disk_usage(&self) -> DiskUsage {
        self.shared.space.get_usage()
    }

    /// Returns whether the final height reached `height` within `timeout`.
    pub fn wait_for_height(&self, height: u64, timeout: Duration) -> bool {
        self.shared.blocks.wait_for_height(height, timeout)
    }

    pub fn read_block(&self, height: u64) -> Result<Arc<FinalBlock>, ReadError> {
        Ok(self.shared.blocks.read_block(height)?.block.clone())
    }

    /// Returns whether a segment has the byte range that the height index lists for `height`, whatever its content.
    pub fn find_record_bytes(&self, height: u64) -> Result<bool, StorageError> {
        let blocks = &self.shared.blocks;
        let Some(entry) = blocks.heights.read_entry(height) else { return Ok(false) };
        Ok(blocks.segments.read_unverified_record(entry.location)?.is_some())
    }

    /// Returns the messages at `offsets` in the block at `height`, and reads only their batches. The result ends
    /// at the block's last message, or after the message with which the payloads reach `max_bytes`.
    pub fn read_messages(
        &self,
        height: u64,
        offsets: Range<usize>,
        max_bytes: usize,
    ) -> Result<Vec<Message>, ReadError> {
        let stored = self.shared.blocks.read_block(height)?;
        let (mut messages, mut total_bytes, mut cursor) = (Vec::new(), 0, None);
        for entry in stored.block.messages.iter().take(offsets.end).skip(offsets.start) {
            let is_fragmented = stored.block.get_message_lane(entry).is_some_and(|lane| lane.is_bulk());
            let message = if is_fragmented {
                self.read_fragmented_message(&stored, entry.batch_index as usize, entry.entry_index as usize)
            } else {
                self.read_inline_message(&stored, entry.batch_index, entry.entry_index, &mut cursor)
            };
            let message = message.filter(|message| message.get_id() == entry.id);
            let message = message.ok_or_else(|| self.shared.blocks.report_damage(height))?;
            total_bytes += message.get_payload().len();
            messages.push(message);
            if total_bytes >= max_bytes {
                break;
            }
        }
        Ok(messages)
    }

    fn read_batch_body(&self, stored: &StoredBlock, batch_index: usize) -> Option<Bytes> {
        let encoding = self.shared.blocks.read_batch(stored, batch_index).ok()?;
        (encoding.len() >= BATCH_PREFIX_BYTES).then(|| encoding.slice(BATCH_PREFIX_BYTES..))
    }

    fn read_fragmented_message(
        &self,
        stored: &StoredBlock,
        first_batch_index: usize,
        fragment_count: usize,
    ) -> Option<Message> {
        let batch_indexes = first_batch_index..first_batch_index + fragment_count;
        let bodies: Option<Vec<Bytes>> =
            batch_indexes.map(|index| self.read_batch_body(stored, index)).collect();
        Message::split_from(self.shared.config.group_id, &mut bodies?.concat().into()).ok()
    }

    fn read_inline_message(
        &self,
        stored: &StoredBlock,
        batch_index: u32,
        entry_index: u32,
        cursor: &mut Option<BatchCursor>,
    ) -> Option<Message> {
        cursor.take_if(|cursor| cursor.batch_index != batch_index || cursor.entry_index > entry_index);
        if cursor.is_none() {
            let unread_body = self.read_batch_body(stored, batch_index as usize)?;
            *cursor = Some(BatchCursor { batch_index, entry_index: 0, unread_body });
        }
        let cursor = cursor.as_mut()?;
        for _ in cursor.entry_index..entry_index {
            cursor.unread_body.advance(read_message_prefix(&cursor.unread_body).ok()?.1);
        }
        cursor.entry_index = entry_index.saturating_add(1);
        Message::split_from(self.shared.config.group_id, &mut cursor.unread_body).ok()
    }

    /// Returns the summaries from `height` to the next certified block, with that block's certificate.
    /// [`ReadError::NotFinal`] if no such block is stored yet.
    pub fn read_block_proof(&self, height: u64) -> Result<BlockProof, ReadError> {
        self.read_block(height)?;
        self.read_range_proof(height..=height)
    }

    /// Returns the summaries of `heights` and those up to the next intact certified block, with its certificate.
    /// The other blocks may be damaged, if [`Self::read_parent_summary`] finds their summaries.
    pub fn read_range_proof(&self, heights: RangeInclusive<u64>) -> Result<BlockProof, ReadError> {
        let (certified_height, mut proof) = self.read_next_certificate(*heights.end())?;
        let mut child = proof.summaries[0];
        // The number of steps is fixed, because the summaries of an edited backup can state any height.
        for _ in *heights.start()..certified_height {
            child = self.read_parent_summary(&child)?;
            proof.summaries.push(child);
        }
        proof.summaries.reverse();
        Ok(proof)
    }

    /// Returns the height and the proof of the first intact certified block from `height` on.
    fn read_next_certificate(&self, mut height: u64) -> Result<(u64, BlockProof), ReadError> {
        let (mut first_error, mut damaged_count) = (None, 0);
        loop {
            match self.read_block(height) {
                Ok(block) => {
                    if let Some(certificate) = block.certificate.as_deref().cloned() {
                        return Ok((height, BlockProof { summaries: vec![block.summary], certificate }));
                    }
                }
                Err(error @ ReadError::Damaged { .. }) if damaged_count < MAX_DAMAGED_HEIGHTS => {
                    first_error.get_or_insert(error);
                    damaged_count += 1;
                }
                Err(error) => return Err(first_error.unwrap_or(error)),
            }
            height += 1;
        }
    }

    /// Returns the summary that precedes `child`, also that of a damaged block if one of its two copies is intact.
    pub fn read_parent_summary(&self, child: &DeliverySummary) -> Result<DeliverySummary, ReadError> {
        match self.read_block(child.height.saturating_sub(1)) {
            Err(error @ ReadError::Damaged { .. }) => {
                self.shared.blocks.find_parent_summary(child).ok_or(error)
            }
            result => result.map(|block| block.summary),
        }
    }

    /// Returns the height of the block that delivers the message at `index`.
    pub fn find_height(&self, index: u64) -> Result<u64, ReadError> {
        self.shared.blocks.find_height(index)
    }

    /// Searches the retained history, up to at least the final height at the time of the call.
    pub fn find_message(&self, message_id: Digest) -> IdLookup {
        self.find_recent_message(message_id, &|_| false, &|_| false)
    }

    /// Like [`Self::find_message`], but needs no index of the blocks below a height for which `is_later` holds. It must
    /// hold only if none of those blocks can deliver the message. `is_expired` does the same for the blocks above a height.
    pub fn find_recent_message(
        &self,
        message_id: Digest,
        is_later: &dyn Fn(u64) -> bool,
        is_expired: &dyn Fn(u64) -> bool,
    ) -> IdLookup {
        self.shared.ids.find_message(message_id, is_later, is_expired)
    }
}

impl HistoryReader for Reader {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.read_block(height).ok()
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        let stored = self.shared.blocks.read_block(height).ok()?;
        stored.batch_locations.get(batch_indexes.clone())?;
        batch_indexes.map(|index| self.shared.blocks.read_batch(&stored, index).ok()).collect()
    }
}
