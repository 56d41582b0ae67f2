//! The earlier log: blocks below the main log's first height, which a replica fetches after restoring a snapshot.
//!
//! Its segments have the main log's format, and hold batch and final records in descending order of height. A
//! segment's name holds the lowest height that was stored before it.
//! Invariant: the earlier log has no gap and ends directly below the main log. A block is synced before it is readable.
//! Rationale: in separate files, these blocks are pruned without waiting for the newer blocks that were appended
//! meanwhile, and recovery of the signing state never depends on them.
//! Memory: one write buffer, and one index entry per queued block.

use std::sync::Arc;

use stockade_types::{Batch, FinalBlock, encode};

use crate::{
    StorageError,
    active_segment::ActiveSegment,
    block_store::{BlockStore, StoredBlock},
    commit::COMMIT_AREA_BYTES,
    height_index::HeightEntry,
    record::{Location, RECORD_HEADER_BYTES, RecordKind},
    segments::Segment,
};

pub const EARLIER_LOG_DIRECTORY: &str = "earlier-log";
/// Positions from this one on belong to the earlier log.
pub const FIRST_EARLIER_POSITION: u64 = 1 << 63;

pub struct EarlierLog {
    blocks: Arc<BlockStore>,
    segment_bytes: u64,
    active: Option<ActiveSegment>,
    /// Appended but not yet synced, in descending order of height.
    unpublished_blocks: Vec<(Arc<FinalBlock>, HeightEntry)>,
}

impl EarlierLog {
    /// Extends the readable range, which must be that of the main log, by the stored earlier blocks.
    pub fn recover(blocks: Arc<BlockStore>, segment_bytes: u64) -> Result<Self, StorageError> {
        let mut log =
            Self { blocks: blocks.clone(), segment_bytes, active: None, unpublished_blocks: Vec::new() };
        let (segments, first_height) = (&blocks.earlier_segments, blocks.get_extent().first_height);
        segments.set_end_position(FIRST_EARLIER_POSITION);
        // A crash can separate the main log's pruning from the deletion of these segments.
        if segments.list_segments().first().is_some_and(|first| first.previous_height < first_height) {
            log.delete_all_segments()?;
        }
        while let Some(&newest) = segments.list_segments().last() {
            let (file_length, commit) = segments.recover_commit(newest)?;
            let length =
                commit.map_or(file_length.max(COMMIT_AREA_BYTES as u64), |commit| commit.synced_length);
            segments.set_end_position(newest.base + length);
            // An entry that points into the main log belongs to a repair, unless its record precedes the pruning.
            let (_, pruning_position) = blocks.find_pruning_boundary();
            let is_outdated = |stored: HeightEntry, entry: HeightEntry| {
                let position = stored.location.position;
                stored.location != entry.location
                    && (position < pruning_position || !blocks.segments.contains_position(position))
            };
            let lowest_block = blocks.index_segment(newest, is_outdated)?;
            blocks.disk.find_bad_sector()?;
            match lowest_block {
                Some((height, entry)) => {
                    blocks.update_extent(|extent| extent.lower_start(height, entry.first_index));
                    break;
                }
                None => {
                    blocks.disk.check_reads()?;
                    segments.delete_newest_segment()?;
                }
            }
        }
        Ok(log)
    }

    pub fn has_unpublished_unconfirmed_block(&self) -> bool {
        self.unpublished_blocks.last().is_some_and(|(block, _)| block.is_unconfirmed())
    }

    /// Stores the block directly below the first height, and ignores any other.
    pub fn prepend_block(
        &mut self,
        block: Arc<FinalBlock>,
        batches: &[Arc<Batch>],
    ) -> Result<(), StorageError> {
        let lowest_height = (self.unpublished_blocks.last())
            .map_or(self.blocks.get_extent().first_height, |(lowest, _)| lowest.header.height);
        if !(lowest_height > 1 && block.header.height == lowest_height - 1) {
            return Ok(());
        }
        let mut stored =
            StoredBlock { batch_locations: vec![Location::default(); block.batches.len()], block };
        // A block and its batches share a segment, so that deleting a segment affects no other block.
        let batch_bytes = batches.iter().map(|batch| RECORD_HEADER_BYTES + 32 + batch.encoding.len());
        let size_bytes = ActiveSegment::add_padding_bytes(batch_bytes.sum::<usize>() + encode(&stored).len());
        let active = match self.active.take() {
            Some(active) if active.has_room(size_bytes) => self.active.insert(active),
            full_segment => {
                self.active = full_segment;
                self.publish_blocks()?;
                let segments = &self.blocks.earlier_segments;
                let segment = Segment { base: segments.get_end_position(), previous_height: lowest_height };
                let capacity_bytes = self.segment_bytes.max(size_bytes as u64);
                self.active.insert(self.blocks.start_segment(segment, &[], None, capacity_bytes)?)
            }
        };
        // A batch that `batches` lacks keeps the default location, and reads as damaged.
        let mut batches = batches.iter().peekable();
        for (location, tip) in stored.batch_locations.iter_mut().zip(&stored.block.batches) {
            let Some(batch) = batches.next_if(|batch| batch.digest == tip.digest) else { continue };
            *location = active.append_record(RecordKind::Batch, &[&batch.digest.0, &batch.encoding])?;
        }
        let location = active.append_record(RecordKind::Final, &[&encode(&stored)])?;
        let entry = HeightEntry::new(&stored.block, location);
        self.unpublished_blocks.push((stored.block, entry));
        if stored.batch_locations.contains(&Location::default()) {
            self.publish_blocks()?;
            self.blocks.list_damage(lowest_height - 1);
        }
        Ok(())
    }

    /// Syncs the prepended blocks and makes them readable.
    pub fn publish_blocks(&mut self) -> Result<(), StorageError> {
        let Some(active) = self.active.as_mut().filter(|_| !self.unpublished_blocks.is_empty()) else {
            return Ok(());
        };
        active.sync_records(None)?;
        self.blocks.earlier_segments.set_end_position(active.get_written_position());
        for (block, entry) in self.unpublished_blocks.drain(..) {
            let height = block.header.height;
            self.blocks.heights.write_entry(height, entry)?;
            self.blocks.summaries.write_summary(&block.summary);
            self.blocks.update_extent(|extent| {
                extent.lower_start(height, entry.first_index);
                extent.record_block(&block);
                if block.certificate.is_some() {
                    extent.certified_height = extent.certified_height.max(height);
                }
            });
        }
        Ok(())
    }

    /// Deletes the segments whose blocks are all below `height`, which is a readable height.
    pub fn prune_below(&mut self, height: u64) -> Result<(), StorageError> {
        self.publish_blocks()?;
        while let Some(&newest) = self.blocks.earlier_segments.list_segments().last()
            && newest.previous_height <= height
            && let Ok(entry) = self.blocks.read_entry(newest.previous_height)
        {
            self.active = None;
            self.blocks.update_extent(|extent| {
                (extent.first_height, extent.first_index) = (newest.previous_height, entry.first_index);
            });
            self.blocks.earlier_segments.delete_newest_segment()?;
            self.blocks.discard_entries_below(newest.previous_height);
        }
        Ok(())
    }

    /// Called once the main log starts above every earlier block.
    pub fn delete_all_segments(&mut self) -> Result<(), StorageError> {
        (self.active, self.unpublished_blocks) = (None, Vec::new());
        let segments = &self.blocks.earlier_segments;
        segments.list_segments().iter().try_for_each(|_| segments.delete_newest_segment())
    }
}
