//! Turns log records into segment writes, on the writer's thread.
//!
//! Invariant: the manifest describes exactly the appended records, and readers learn of a height only after its
//! record and its index entry are written. A segment is synced before its successor is created.
//! Memory: the manifest and one write buffer.

use std::{collections::BTreeSet, sync::Arc};

use stockade_types::{Batch, Checkpoint, EpochProof, FinalBlock, LogRecord, SigningState, encode};

use crate::{
    StorageError,
    active_segment::ActiveSegment,
    block_store::{BlockStore, Extent, StoredBlock},
    disk::{PAGE_BYTES, SECTOR_BYTES},
    earlier_log::EarlierLog,
    eviction::{self, EVICTION_INTERVAL_BYTES, REWRITE_DISTANCE_BYTES},
    height_index::HeightEntry,
    manifest::{CheckpointLocation, CheckpointPrefix, Manifest, get_batch_key},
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
    /// Created by the first write, so that a start that fails leaves the log unchanged.
    active: Option<ActiveSegment>,
    /// The signing state until `active` exists.
    recovered_state: Option<SigningState>,
    manifest: Manifest,
    unpublished_blocks: Vec<UnpublishedBlock>,
    pub earlier_log: EarlierLog,
    /// No batch is evicted before the log reaches this position.
    next_eviction_position: u64,
}

impl Appender {
    /// Continues the log at its end position. A log without a segment gets its first one.
    pub fn new(
        blocks: Arc<BlockStore>,
        segment_bytes: u64,
        manifest: Manifest,
        recovered_state: Option<SigningState>,
        earlier_log: EarlierLog,
    ) -> Result<Self, StorageError> {
        let mut appender = Self {
            blocks,
            segment_bytes,
            active: None,
            recovered_state,
            manifest,
            unpublished_blocks: Vec::new(),
            earlier_log,
            next_eviction_position: 0,
        };
        if appender.blocks.segments.list_segments().is_empty() {
            appender.switch_segment(0)?;
        }
        Ok(appender)
    }

    pub fn get_written_position(&self) -> u64 {
        (self.active.as_ref())
            .map_or_else(|| self.blocks.segments.get_end_position(), ActiveSegment::get_written_position)
    }

    pub fn list_epoch_proofs(&self) -> Vec<Arc<EpochProof>> {
        self.manifest.epoch_proofs.values().cloned().collect()
    }

    fn get_signing_state(&self) -> Option<&SigningState> {
        self.active.as_ref().map_or(self.recovered_state.as_ref(), ActiveSegment::get_signing_state)
    }

    fn switch_segment(&mut self, next_body_bytes: usize) -> Result<(), StorageError> {
        self.sync_records(None)?;
        let segment =
            Segment { base: self.get_written_position(), previous_height: self.manifest.stored_height };
        let (state, record_bytes) =
            (self.get_signing_state().cloned(), self.segment_bytes.max(next_body_bytes as u64));
        self.active =
            Some(self.blocks.start_segment(segment, &encode(&self.manifest), state, record_bytes)?);
        Ok(())
    }

    /// Returns the active segment, after starting a new one if it has no room for `body_bytes`.
    fn reserve_room(&mut self, body_bytes: usize) -> Result<&mut ActiveSegment, StorageError> {
        if !self.active.as_ref().is_some_and(|active| active.has_room(body_bytes)) {
            self.switch_segment(body_bytes)?;
        }
        Ok(self.active.as_mut().expect("switch_segment sets the active segment"))
    }

    fn append_body(&mut self, kind: RecordKind, parts: &[&[u8]]) -> Result<Location, StorageError> {
        let size_bytes = parts.iter().map(|part| part.len()).sum();
        if size_bytes > MAX_RECORD_BODY_BYTES {
            let limit_bytes = MAX_RECORD_BODY_BYTES;
            return Err(StorageError::TooLarge { kind: "log record", size_bytes, limit_bytes });
        }
        self.reserve_room(size_bytes)?.append_record(kind, parts)
    }

    pub fn append_record(&mut self, record: LogRecord) -> Result<(), StorageError> {
        match record {
            LogRecord::Batch(batch) => {
                let stored = self.manifest.batches.get(&get_batch_key(&batch.to_tip()));
                if stored.is_none_or(|stored| {
                    stored.position + REWRITE_DISTANCE_BYTES < self.get_written_position()
                }) {
                    self.append_batch(&batch)?;
                }
            }
            LogRecord::Proposal(proposal) => {
                let location = self.append_body(RecordKind::Proposal, &[&encode(&proposal)])?;
                self.manifest.add_proposal(proposal.header.height, location);
            }
            LogRecord::Final(block) => self.append_final_block(block, false)?,
            LogRecord::Checkpoint(checkpoint) => {
                let Checkpoint { height, replay_from_height, ref state } = *checkpoint;
                let prefix =
                    encode(&CheckpointPrefix { height, replay_from_height, state_bytes: state.len() as u32 });
                let location = self.append_body(RecordKind::Checkpoint, &[&prefix, state])?;
                self.manifest.add_checkpoint(CheckpointLocation { height, replay_from_height, location });
            }
        }
        Ok(())
    }

    /// Leaves the block at `height` of an imported log damaged. The manifest of the next segment records that.
    pub fn skip_block(&mut self, height: u64) -> Result<(), StorageError> {
        self.sync_records(None)?;
        self.recovered_state = self.get_signing_state().cloned();
        (self.active, self.manifest.stored_height) = (None, height);
        self.manifest.batches.clear();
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
        // A log must not mix two histories, since its checkpoints and derived files would then belong to either.
        if earlier_copy.as_ref().is_some_and(|stored| stored.block.summary.block != block.summary.block) {
            let directory = self.blocks.disk.directory.clone();
            return Err(StorageError::ConflictingBlock { directory, height });
        }
        // Damage has set a pruned log back to height 0.
        if !is_repair && height == 1 && self.manifest.first_height > 1 {
            (self.manifest.first_height, self.manifest.first_index) = (1, 0);
            self.switch_segment(0)?;
        }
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
        // The padding keeps the two copies in different pages.
        if let Some(proof) = block.next_epoch.as_ref().and_then(|_| block.to_epoch_proof()) {
            self.append_body(RecordKind::EpochProof, &[&encode(&proof)])?;
            self.reserve_room(PAGE_BYTES + SECTOR_BYTES)?.append_padding(PAGE_BYTES);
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
        if !(self.blocks.get_extent().first_height..=self.manifest.stored_height)
            .contains(&block.header.height)
        {
            return Ok(());
        }
        if block.is_unconfirmed() {
            self.publish_blocks()?;
        }
        // An intact confirmed record is kept, and proves the batches of a single holder.
        if block.is_unconfirmed()
            && let Ok(stored) = self.blocks.read_block(block.header.height)
            && !stored.block.is_unconfirmed()
        {
            let has_all_batches = stored.block.batches == block.batches;
            return if has_all_batches { self.replace_block(stored.block.clone(), batches) } else { Ok(()) };
        }
        // The prefix of unconfirmed records has no gap.
        let is_unconfirmed = block.header.height <= self.blocks.get_extent().unconfirmed_height;
        self.replace_block(if is_unconfirmed { Arc::new(block.to_unconfirmed()) } else { block }, batches)
    }

    /// See [`crate::Writer::prepend_block`].
    pub fn prepend_block(
        &mut self,
        block: Arc<FinalBlock>,
        batches: &[Arc<Batch>],
    ) -> Result<(), StorageError> {
        if !block.is_unconfirmed() && self.earlier_log.has_unpublished_unconfirmed_block() {
            self.earlier_log.publish_blocks()?;
        }
        let (extent, height) = (self.blocks.get_extent(), block.header.height);
        if block.is_unconfirmed() || !(extent.first_height..=extent.unconfirmed_height).contains(&height) {
            return self.earlier_log.prepend_block(block, batches);
        }
        let has_batches =
            self.blocks.read_block(height).is_ok_and(|stored| stored.block.batches == block.batches);
        self.replace_block(block, if has_batches { &[] } else { batches })
    }

    fn replace_block(&mut self, block: Arc<FinalBlock>, batches: &[Arc<Batch>]) -> Result<(), StorageError> {
        let expected_batches: BTreeSet<_> = block.batches.iter().collect();
        for batch in batches.iter().filter(|batch| expected_batches.contains(&batch.to_tip())) {
            self.append_batch(batch)?;
        }
        self.append_final_block(block, true)
    }

    /// Makes the appended final blocks readable. It syncs only if one of them replaces a stored copy.
    pub fn publish_blocks(&mut self) -> Result<(), StorageError> {
        let Some(active) = self.active.as_mut().filter(|_| !self.unpublished_blocks.is_empty()) else {
            return Ok(());
        };
        active.write_buffer()?;
        // An index entry that names a torn tail would hide the earlier copy of its block after a crash.
        let stored_height = self.blocks.get_extent().stored_height;
        if self.unpublished_blocks.iter().any(|block| block.stored.block.header.height <= stored_height) {
            active.sync_records(None)?;
        }
        self.blocks.segments.set_end_position(active.get_written_position());
        for UnpublishedBlock { stored, location, is_repair } in self.unpublished_blocks.drain(..) {
            let (block, height) = (&stored.block, stored.block.header.height);
            self.blocks.heights.write_entry(height, HeightEntry::new(block, location))?;
            self.blocks.summaries.write_summary(&block.summary);
            self.blocks.clear_damage(height);
            self.blocks.update_extent(|extent| {
                if !is_repair || !block.is_unconfirmed() || height == extent.first_height {
                    extent.record_block(block);
                }
                if !is_repair {
                    extent.final_height = extent.final_height.max(height);
                    extent.stored_height = extent.stored_height.max(height);
                    extent.message_count = extent.message_count.max(block.summary.get_end_index());
                }
                if block.certificate.is_some() && height <= extent.final_height {
                    extent.certified_height = extent.certified_height.max(height);
                }
            });
            self.blocks.update_unconfirmed_repairs(block);
            if stored.batch_locations.contains(&Location::default()) {
                self.blocks.report_damage(height);
            }
        }
        Ok(())
    }

    pub fn sync_records(&mut self, signing_state: Option<SigningState>) -> Result<(), StorageError> {
        self.publish_blocks()?;
        if signing_state.is_some() && self.active.is_none() {
            self.switch_segment(0)?;
        }
        let Some(active) = &mut self.active else { return Ok(()) };
        let get_prepared = |state: Option<&SigningState>| Some(state?.prepared.as_ref()?.block);
        let previous_prepared = get_prepared(active.get_signing_state());
        active.sync_records(signing_state)?;
        let (end_position, state) = (active.get_written_position(), active.get_signing_state());
        self.blocks.segments.set_end_position(end_position);
        eviction::evict_proposals(&self.blocks, &mut self.manifest, get_prepared(state));
        // A `prepared` of release 171778e may need batches that no stored proposal names, so they stay until it changes.
        if let Some(state) = state.filter(|_| get_prepared(state) != previous_prepared)
            && end_position >= self.next_eviction_position
        {
            self.next_eviction_position = end_position + EVICTION_INTERVAL_BYTES;
            eviction::evict_batches(&self.blocks, &mut self.manifest, state, end_position);
        }
        Ok(())
    }

    pub fn zero_fill_ahead(&mut self) -> Result<(), StorageError> {
        self.active.as_mut().map_or(Ok(()), ActiveSegment::zero_fill_ahead)
    }

    /// See [`crate::Writer::prune_below`].
    pub fn prune_below(&mut self, height: u64, is_space_low: bool) -> Result<(), StorageError> {
        self.sync_records(None)?;
        let final_height = self.blocks.get_extent().final_height;
        let newest_checkpoint =
            self.manifest.checkpoints.iter().rfind(|stored| stored.height <= final_height);
        let first_height =
            height.min(final_height).min(newest_checkpoint.map_or(1, |stored| stored.replay_from_height));
        self.earlier_log.prune_below(first_height)?;
        let (Ok(first_entry), Some(first_segment)) =
            (self.blocks.read_entry(first_height), self.blocks.segments.find_segment(first_height))
        else {
            return Ok(());
        };
        // Only a finished segment can be deleted, and the last one might not fill up before space is exhausted.
        if is_space_low
            && first_height > first_segment.previous_height + 1
            && self.blocks.segments.list_segments().last() == Some(&first_segment)
        {
            self.switch_segment(0)?;
        }
        // Retained blocks refer to an earlier segment only for batches that were pending at `first_segment`.
        let earlier_manifest = (self.blocks.segments.read_manifest(first_segment)).inspect_err(
            |error| tracing::warn!(%error, first_height, "cannot read a manifest, so pruning waits"),
        );
        let Ok(Some(earlier_manifest)) = earlier_manifest else { return Ok(()) };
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
        if self.copy_pending_batches(first_position)? < first_position {
            return Ok(());
        }
        self.manifest.checkpoints = checkpoints;
        self.manifest.first_height = first_height;
        self.manifest.first_index = first_entry.first_index;
        self.switch_segment(0)?;
        self.blocks.update_extent(|extent| {
            (extent.first_height, extent.first_index) = (first_height, first_entry.first_index);
        });
        self.delete_pruned_data(segment_count)
    }

    /// Frees everything below the first height, including the `segment_count` oldest segments.
    fn delete_pruned_data(&mut self, segment_count: usize) -> Result<(), StorageError> {
        self.earlier_log.delete_all_segments()?;
        self.blocks.discard_entries_below(self.manifest.first_height);
        self.blocks.segments.delete_oldest_segments(segment_count)
    }

    /// Appends a new copy of each pending batch below `position`, so that no such batch pins an old segment.
    /// Returns `position`, or the lower position of a batch whose read failed, and whose segment must be kept.
    fn copy_pending_batches(&mut self, position: u64) -> Result<u64, StorageError> {
        let mut old_batches: Vec<_> = (self.manifest.batches.iter())
            .filter(|(_, location)| location.position < position)
            .map(|(&key, &location)| (location, key))
            .collect();
        old_batches.sort_unstable();
        for (location, key) in old_batches {
            match self.blocks.segments.try_read_record(location, RecordKind::Batch) {
                Ok(Some(body)) => {
                    let new_location = self.append_body(RecordKind::Batch, &[&body])?;
                    self.manifest.batches.insert(key, new_location)
                }
                Ok(None) => self.manifest.batches.remove(&key),
                Err(error) => {
                    tracing::warn!(%error, "cannot copy an unordered batch, so its segment is not deleted yet");
                    return Ok(location.position);
                }
            };
        }
        Ok(position)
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
        let first_position = self.copy_pending_batches(first_position)?;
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
                ..Extent::default()
            };
        });
        self.delete_pruned_data(self.blocks.segments.count_segments_below(first_position))
    }
}
