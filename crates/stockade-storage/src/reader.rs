//! The read interface.
//!
//! Invariant: a returned message was hashed and has the id that its block lists.
//! Memory: a call holds its result and one batch.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::{Buf, Bytes};
use stockade_types::{
    BATCH_PREFIX_BYTES, Digest, FinalBlock, HeightRanges, HistoryReader, Message, read_message_prefix,
};

use crate::{
    DiskUsage, IdLookup, ReadError, Shared, StorageError, block_store::BlockStore, queue::MAX_DEFERRAL,
    stored_block::StoredBlock,
};

/// Methods named `read_*`, `find_*` and `wait_*` block on the disk; those named `get_*` do not.
#[derive(Clone)]
pub struct Reader {
    pub(crate) shared: Arc<Shared>,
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

    pub(crate) fn get_blocks(&self) -> &BlockStore {
        &self.shared.blocks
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

    /// Returns the height of the newest final block that has a certificate or a detached proof; 0 if none. The blocks of
    /// its range up to it have a proof.
    pub fn get_certified_height(&self) -> u64 {
        self.shared.blocks.get_extent().certified_height
    }

    /// Returns the index that follows the last message of the final height.
    pub fn get_message_count(&self) -> u64 {
        self.shared.blocks.get_extent().message_count
    }

    /// Returns the start of the range that contains the head. No gap lies between it and the final height, so an answer
    /// that depends on the absence of a message may use these heights only. It is the final height plus 1 after a restore.
    pub fn get_first_height(&self) -> u64 {
        self.shared.blocks.get_extent().get_head_start().height
    }

    /// Returns the index of the first message from the first height on.
    pub fn get_first_index(&self) -> u64 {
        self.shared.blocks.get_extent().get_head_start().index
    }

    /// Returns the lowest held height, or the first height if that is lower.
    pub fn get_lowest_height(&self) -> u64 {
        self.shared.blocks.get_extent().get_lowest_start().height
    }

    /// Returns the index of the first message from the lowest height on.
    pub fn get_lowest_index(&self) -> u64 {
        self.shared.blocks.get_extent().get_lowest_start().index
    }

    /// Returns the heights up to the stored one that are in no gap. They include the damaged heights.
    pub fn get_held_ranges(&self) -> HeightRanges {
        self.shared.blocks.get_extent().get_held_ranges()
    }

    /// Returns the held heights whose record or one of whose batches is known to be unreadable.
    pub fn get_damaged_ranges(&self) -> HeightRanges {
        self.get_held_ranges().compute_intersection(&self.shared.blocks.findings.get_damaged_ranges())
    }

    /// Returns a superset of the held heights whose record [`FinalBlock::is_unconfirmed`]. If the file `findings` was
    /// lost, it is complete only after a pass of the scrub.
    pub fn get_unconfirmed_ranges(&self) -> HeightRanges {
        self.get_held_ranges().compute_intersection(&self.shared.blocks.findings.get_unconfirmed_ranges())
    }

    /// Returns whether the scrub has read every block that was stored at the start, and has listed their damage.
    pub fn has_finished_first_scrub(&self) -> bool {
        self.shared.blocks.has_finished_first_scrub.load(Ordering::Acquire)
    }

    /// Raises the rate of the scrub while `is_awaited`.
    pub fn set_scrub_awaited(&self, is_awaited: bool) {
        self.shared.blocks.is_scrub_awaited.store(is_awaited, Ordering::Relaxed);
    }

    /// Reads the batches of the block at `height`, and returns the indexes in [`FinalBlock::batches`] of those that fail.
    /// It updates the damaged ranges.
    pub fn find_missing_batches(&self, height: u64) -> Result<Vec<usize>, ReadError> {
        Ok(self.shared.blocks.verify_batches(&self.shared.blocks.read_uncached_block(height)?))
    }

    /// Returns whether any read has failed since the start, in which case a block that is listed as damaged may be intact.
    pub fn has_failed_read(&self) -> bool {
        self.shared.blocks.disk.has_failed_read.load(Ordering::Relaxed)
    }

    /// Fails if a read has failed since the last call, in which case a block that seemed damaged may be intact.
    pub fn check_reads(&self) -> Result<(), StorageError> {
        self.shared.blocks.disk.check_reads()
    }

    /// Returns the size of the log and its indexes. Unlike [`Self::get_disk_usage`], it also works for a read-only copy.
    pub fn get_used_bytes(&self) -> u64 {
        self.shared.get_used_bytes()
    }

    /// Sets the size of the service's results in the data directory, which counts toward `max_disk_bytes`.
    pub fn set_result_bytes(&self, size_bytes: u64) {
        self.shared.result_bytes.store(size_bytes, Ordering::Relaxed);
    }

    /// Returns the usage as of the last measurement, which is repeated four times per second.
    pub fn get_disk_usage(&self) -> DiskUsage {
        self.shared.space.get_usage()
    }

    /// Returns whether the final height reached `height` within `timeout`.
    pub fn wait_for_height(&self, height: u64, timeout: Duration) -> bool {
        self.get_final_height() >= height
            || self.shared.queue.run_without_deferral(|| self.shared.blocks.wait_for_height(height, timeout))
    }

    /// A peer requests a block as soon as the replica states its height, when its record can still wait for a sync.
    fn wait_for_appended_block(&self, height: u64) {
        if height <= self.shared.queue.get_appended_height() {
            self.wait_for_height(height, MAX_DEFERRAL);
        }
    }

    /// Waits briefly until the blocks that the writer has received are readable.
    pub fn wait_for_appended_blocks(&self) {
        self.wait_for_appended_block(self.shared.queue.get_appended_height());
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
            let message = message.ok_or_else(|| self.shared.blocks.report_content_damage(&stored))?;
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

    /// Returns the height of the block that delivers the message at `index`.
    pub fn find_height(&self, index: u64) -> Result<u64, ReadError> {
        self.shared.blocks.find_height(index)
    }

    /// Searches every held range, up to at least the final height at the time of the call.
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
    fn read_unverified_summary(&self, height: u64) -> Option<stockade_types::DeliverySummary> {
        Reader::read_unverified_summary(self, height)
    }

    fn read_pinned_summary(&self, height: u64) -> Option<stockade_types::DeliverySummary> {
        Reader::read_pinned_summary(self, height)
    }

    fn read_salvaged_batches(&self, height: u64) -> Vec<Bytes> {
        self.shared.blocks.read_salvaged_batches(height)
    }

    fn read_proof(&self, height: u64) -> Option<stockade_types::BlockProof> {
        self.wait_for_appended_block(height);
        self.read_block_proof(height).ok()
    }

    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.wait_for_appended_block(height);
        self.read_block(height).ok()
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        let stored = self.shared.blocks.read_block(height).ok()?;
        stored.batch_locations.get(batch_indexes.clone())?;
        batch_indexes.map(|index| self.shared.blocks.read_batch(&stored, index).ok()).collect()
    }
}
