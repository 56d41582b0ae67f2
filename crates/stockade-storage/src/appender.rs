//! Turns log records into segment writes, on the writer's thread.
//!
//! Invariant: the manifest describes exactly the appended records, and readers learn of a height only after its
//! record and its index entry are written. A segment is synced before its successor is created.
//! Memory: the manifest and one write buffer.

use std::{collections::BTreeSet, fs::File, sync::Arc};

use stockade_types::{Batch, Checkpoint, EpochProof, FinalBlock, LogRecord, SigningState, encode};

use crate::{
    StorageError,
    active_segment::ActiveSegment,
    block_store::{BlockStore, Extent, StoredBlock},
    error::IoContext,
    height_index::HeightEntry,
    manifest::{Manifest, get_batch_key},
    record::{Location, MAX_RECORD_BODY_BYTES, RecordKind},
    segments::Segment,
};

/// A final block that is appended but not yet visible to readers.
struct UnpublishedBlock {
    stored: StoredBlock,
    location: Location,
    is_repair: bool,
}

pub struct Appender {
    blocks: Arc<BlockStore>,
    segment_bytes: u64,
    active: ActiveSegment,
    manifest: Manifest,
    unpublished_blocks: Vec<UnpublishedBlock>,
}

/// Starts a segment at position `base`, then truncates its predecessor, which must already be synced.
fn start_segment(
    blocks: &BlockStore,
    base: u64,
    manifest: &Manifest,
    signing_state: Option<SigningState>,
    segment_bytes: u64,
    next_body_bytes: usize,
) -> Result<ActiveSegment, StorageError> {
    blocks.heights.sync_entries()?;
    let segment = Segment { base, previous_height: manifest.stored_height };
    let (disk, path, manifest) = (blocks.disk.clone(), blocks.segments.get_path(segment), encode(manifest));
    let active =
        ActiveSegment::create(disk, path, base, &manifest, signing_state, segment_bytes, next_body_bytes)?;
    // The truncation also tells recovery that a successor exists.
    if let Some(&previous) = blocks.segments.list_segments().last() {
        let path = blocks.segments.get_path(previous);
        let file = File::options().write(true).open(&path).add_context("open", &path)?;
        file.set_len(base - previous.base).add_context("truncate", &path)?;
    }
    blocks.segments.add_segment(segment);
    blocks.segments.set_end_position(active.get_written_position());
    Ok(active)
}

impl Appender {
    /// Continues the log in a new segment at position `base`.
    pub fn start(
        blocks: Arc<BlockStore>,
        segment_bytes: u64,
        base: u64,
        manifest: Manifest,
        signing_state: Option<SigningState>,
    ) -> Result<Self, StorageError> {
        let active = start_segment(&blocks, base, &manifest, signing_state, segment_bytes, 0)?;
        Ok(Self { blocks, segment_bytes, active, manifest, unpublished_blocks: Vec::new() })
    }

    pub fn get_written_position(&self) -> u64 {
        self.active.get_written_position()
    }

    fn switch_segment(&mut self, next_body_bytes: usize) -> Result<(), StorageError> {
        self.sync_records(None)?;
        let (base, state) = (self.active.get_written_position(), self.active.get_signing_state());
        self.active =
            start_segment(&self.blocks, base, &self.manifest, state, self.segment_bytes, next_body_bytes)?;
        Ok(())
    }

    fn append_body(&mut self, kind: RecordKind, parts: &[&[u8]]) -> Result<Location, StorageError> {
        let size_bytes = parts.iter().map(|part| part.len()).sum();
        if size_bytes > MAX_RECORD_BODY_BYTES {
            let limit_bytes = MAX_RECORD_BODY_BYTES;
            return Err(StorageError::TooLarge { kind: "log record", size_bytes, limit_bytes });
        }
        if !self.active.has_room(size_bytes) {
            self.switch_segment(size_bytes)?;
        }
        self.active.append_record(kind, parts)
    }

    pub fn append_record(&mut self, record: LogRecord) -> Result<(), StorageError> {
        match record {
            LogRecord::Batch(batch) => {
                if !self.manifest.batches.contains_key(&get_batch_key(&batch.to_tip())) {
                    self.append_batch(&batch)?;
                }
            }
            LogRecord::Proposal(proposal) => {
                let location = self.append_body(RecordKind::Proposal, &[&encode(&proposal)])?;
                self.manifest.add_proposal(proposal.header.height, location);
            }
            LogRecord::Final(block) => self.append_final_block(block, false)?,
            LogRecord::Checkpoint(checkpoint) => {
                let location = self.append_body(RecordKind::Checkpoint, &[&encode(&checkpoint)])?;
                self.manifest.add_checkpoint(&checkpoint, location);
            }
        }
        Ok(())
    }

    fn append_batch(&mut self, batch: &Batch) -> Result<(), StorageError> {
        let location = self.append_body(RecordKind::Batch, &[&batch.digest.0, &batch.encoding])?;
        self.manifest.add_batch(get_batch_key(&batch.to_tip()), location);
        Ok(())
    }

    fn append_final_block(&mut self, block: Arc<FinalBlock>, is_repair: bool) -> Result<(), StorageError> {
        let (height, stored_height) = (block.header.height, self.manifest.stored_height);
        if height > stored_height + 1 {
            return Err(StorageError::HeightGap { height, stored_height });
        }
        let earlier_copy = (height <= stored_height).then(|| self.blocks.read_block(height).ok()).flatten();
        let locate_batch = |(batch_index, tip)| {
            let earlier_location = || earlier_copy.as_ref()?.batch_locations.get(batch_index);
            self.manifest
                .batches
                .get(&get_batch_key(tip))
                .or_else(earlier_location)
                .copied()
                .unwrap_or_default()
        };
        let batch_locations = block.batches.iter().enumerate().map(locate_batch).collect();
        // A start cannot do without an epoch proof, so it gets a second copy until the next manifest has it.
        if let Some(proof) = block.next_epoch.as_ref().and_then(|_| block.to_epoch_proof()) {
            self.append_body(RecordKind::EpochProof, &[&encode(&proof)])?;
        }
        let stored = StoredBlock { block, batch_locations };
        let location = self.append_body(RecordKind::Final, &[&encode(&stored)])?;
        self.manifest.add_final_block(&stored.block);
        self.unpublished_blocks.push(UnpublishedBlock { stored, location, is_repair });
        Ok(())
    }

    /// Appends a new copy of a stored block and of its batches. Any other height is ignored.
    pub fn repair_block(
        &mut self,
        block: Arc<FinalBlock>,
        batches: &[Arc<Batch>],
    ) -> Result<(), StorageError> {
        if !(self.manifest.first_height..=self.manifest.stored_height).contains(&block.header.height) {
            return Ok(());
        }
        let expected_batches: BTreeSet<_> = block.batches.iter().collect();
        for batch in batches.iter().filter(|batch| expected_batches.contains(&batch.to_tip())) {
            self.append_batch(batch)?;
        }
        self.append_final_block(block, true)
    }

    /// Makes the appended final blocks readable, without a sync.
    pub fn publish_blocks(&mut self) -> Result<(), StorageError> {
        if self.unpublished_blocks.is_empty() {
            return Ok(());
        }
        self.active.write_buffer()?;
        self.blocks.segments.set_end_position(self.active.get_written_position());
        for UnpublishedBlock { stored, location, is_repair } in self.unpublished_blocks.drain(..) {
            let (block, height) = (&stored.block, stored.block.header.height);
            self.blocks.heights.write_entry(height, HeightEntry::new(block, location), |_| true)?;
            self.blocks.clear_damage(height);
            self.blocks.update_extent(|extent| {
                if !is_repair {
                    extent.final_height = extent.final_height.max(height);
                    extent.stored_height = extent.stored_height.max(height);
                    extent.message_count = extent.message_count.max(block.summary.get_end_index());
                }
                if block.certificate.is_some() && height <= extent.final_height {
                    extent.certified_height = extent.certified_height.max(height);
                }
            });
            if stored.batch_locations.contains(&Location::default()) {
                self.blocks.report_damage(height);
            }
        }
        Ok(())
    }

    pub fn sync_records(&mut self, signing_state: Option<SigningState>) -> Result<(), StorageError> {
        self.publish_blocks()?;
        self.active.sync_records(signing_state)?;
        self.blocks.segments.set_end_position(self.active.get_written_position());
        Ok(())
    }

    pub fn zero_fill_ahead(&mut self) -> Result<(), StorageError> {
        self.active.zero_fill_ahead()
    }

    /// See [`crate::Writer::prune_below`].
    pub fn prune_below(&mut self, height: u64) -> Result<(), StorageError> {
        self.sync_records(None)?;
        let final_height = self.blocks.get_extent().final_height;
        let newest_checkpoint =
            self.manifest.checkpoints.iter().rfind(|stored| stored.height <= final_height);
        let first_height =
            height.min(final_height).min(newest_checkpoint.map_or(1, |stored| stored.replay_from_height));
        let (Ok(first_entry), Some(first_segment)) =
            (self.blocks.read_entry(first_height), self.blocks.segments.find_segment(first_height))
        else {
            return Ok(());
        };
        // Retained blocks refer to an earlier segment only for batches that were pending at `first_segment`.
        let Some(earlier_manifest) = self.blocks.segments.read_manifest(first_segment)? else {
            return Ok(());
        };
        let ordered_batches =
            earlier_manifest.batches.iter().filter(|(key, _)| !self.manifest.batches.contains_key(key));
        let mut checkpoints = self.manifest.checkpoints.clone();
        checkpoints.retain(|stored| stored.replay_from_height >= first_height);
        let first_position = (ordered_batches.map(|(_, location)| location))
            .chain(checkpoints.iter().map(|stored| &stored.location))
            .chain(self.manifest.proposals.iter().map(|(_, location)| location))
            .fold(first_segment.base, |position, location| position.min(location.position));
        let segment_count = self.blocks.segments.count_segments_below(first_position);
        if segment_count == 0 || first_height <= self.manifest.first_height {
            return Ok(());
        }
        self.manifest.checkpoints = checkpoints;
        self.copy_pending_batches(first_position)?;
        self.manifest.first_height = first_height;
        self.manifest.first_index = first_entry.first_index;
        self.switch_segment(0)?;
        self.blocks.update_extent(|extent| {
            (extent.first_height, extent.first_index) = (first_height, first_entry.first_index);
        });
        self.blocks.heights.discard_entries_below(first_height);
        self.blocks.segments.delete_oldest_segments(segment_count)
    }

    /// Appends a new copy of each pending batch below `position`, so that no such batch pins an old segment.
    fn copy_pending_batches(&mut self, position: u64) -> Result<(), StorageError> {
        let mut old_batches: Vec<_> = (self.manifest.batches.iter())
            .filter(|(_, location)| location.position < position)
            .map(|(&key, &location)| (location, key))
            .collect();
        old_batches.sort_unstable();
        for (location, key) in old_batches {
            match self.blocks.segments.read_record(location, RecordKind::Batch) {
                Some(body) => {
                    let new_location = self.append_body(RecordKind::Batch, &[&body])?;
                    self.manifest.batches.insert(key, new_location)
                }
                None => self.manifest.batches.remove(&key),
            };
        }
        Ok(())
    }

    /// See [`crate::Writer::install_checkpoint`].
    pub fn install_checkpoint(
        &mut self,
        checkpoint: Arc<Checkpoint>,
        epoch_proofs: Vec<Arc<EpochProof>>,
        first_index: u64,
    ) -> Result<(), StorageError> {
        let first_height = checkpoint.replay_from_height.max(1);
        epoch_proofs.into_iter().for_each(|proof| self.manifest.add_epoch_proof(proof));
        self.append_record(LogRecord::Checkpoint(checkpoint))?;
        self.sync_records(None)?;
        if first_height <= self.blocks.get_extent().final_height + 1 {
            return self.switch_segment(0);
        }
        // The checkpoint is in the newest segment; everything older is replaced.
        let segments = self.blocks.segments.list_segments();
        self.manifest.checkpoints.retain(|stored| stored.replay_from_height >= first_height);
        let locations = self.manifest.checkpoints.iter().map(|stored| stored.location);
        let first_position = (locations.chain(self.manifest.proposals.iter().map(|&(_, location)| location)))
            .fold(segments.last().map_or(0, |last| last.base), |lowest, location| {
                lowest.min(location.position)
            });
        self.copy_pending_batches(first_position)?;
        let final_height = first_height - 1;
        (self.manifest.first_height, self.manifest.first_index) = (first_height, first_index);
        self.manifest.stored_height = final_height;
        self.switch_segment(0)?;
        self.blocks.update_extent(|extent| {
            *extent = Extent {
                first_height,
                first_index,
                final_height,
                message_count: first_index,
                certified_height: 0,
                stored_height: final_height,
            };
        });
        self.blocks.heights.discard_entries_below(first_height);
        self.blocks.segments.delete_oldest_segments(self.blocks.segments.count_segments_below(first_position))
    }
}
