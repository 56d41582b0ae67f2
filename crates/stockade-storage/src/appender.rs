//! Turns log records into segment writes, on the writer's thread.
//!
//! Invariant: the manifest describes exactly the appended records, and readers learn of a height only after its
//! record and its index entry are written. A segment is synced before its successor is created.
//! Memory: the manifest and one write buffer.

use std::{collections::BTreeMap, sync::Arc};

use stockade_types::{Batch, Checkpoint, EpochProof, FinalBlock, LogRecord, SigningState, encode};

use crate::{
    StorageError,
    active_segment::ActiveSegment,
    block_store::BlockStore,
    disk::{self, PAGE_BYTES, SECTOR_BYTES},
    earlier_log::EarlierLog,
    eviction::{self, EVICTION_INTERVAL_BYTES, REWRITE_DISTANCE_BYTES},
    file_identity::FileId,
    gaps::{Gaps, RangeStart},
    manifest::{CheckpointLocation, CheckpointPrefix, Manifest, get_batch_key},
    pending_block::{PendingBlock, merge_records},
    record::{Location, MAX_RECORD_BODY_BYTES, RecordKind},
    segment_name::Segment,
    stored_block::{StoredBlock, UnpublishedBlock},
};

pub struct Appender {
    pub blocks: Arc<BlockStore>,
    segment_bytes: u64,
    /// Created by the first write, so that a start that fails leaves the log unchanged.
    active: Option<ActiveSegment>,
    /// The signing state until `active` exists.
    recovered_state: Option<SigningState>,
    pub manifest: Manifest,
    unpublished_blocks: Vec<UnpublishedBlock>,
    /// By height.
    pub pending_blocks: BTreeMap<u64, PendingBlock>,
    pub earlier_log: EarlierLog,
    /// No batch is evicted before the log reaches this position.
    next_eviction_position: u64,
    /// Whether new manifests state the identity of their file.
    records_file_ids: bool,
    /// How many of the newest pruned blocks keep their summaries.
    pub pruned_summary_count: u64,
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
            pending_blocks: BTreeMap::new(),
            earlier_log,
            next_eviction_position: 0,
            records_file_ids: false,
            pruned_summary_count: 0,
        };
        if appender.blocks.segments.list_segments().is_empty() {
            appender.switch_segment(0)?;
        }
        Ok(appender)
    }

    /// Makes every later write go to a segment that states its identity, also in a log that has just got its first one.
    pub fn start_recording_file_ids(&mut self) {
        (self.records_file_ids, self.active) = (true, None);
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

    pub fn switch_segment(&mut self, next_body_bytes: usize) -> Result<(), StorageError> {
        self.sync_records(None)?;
        let segment =
            Segment { base: self.get_written_position(), previous_height: self.manifest.stored_height };
        let (state, record_bytes) =
            (self.get_signing_state().cloned(), self.segment_bytes.max(next_body_bytes as u64));
        // The segment is written under this name, and the rename keeps the file's identity.
        let path = disk::get_temporary_path(&self.blocks.segments.get_path(segment));
        let create_file = || disk::open_or_create(&path).and_then(|_| FileId::read_from(&path));
        self.manifest.tail.provenance.file_id =
            self.records_file_ids.then(|| self.blocks.disk.retry_while_exhausted(create_file)).transpose()?;
        self.manifest.tail.rewrites = self.blocks.segments.rewrites.lock().clone();
        self.active =
            Some(self.blocks.start_segment(segment, &self.manifest.to_bytes(), state, record_bytes)?);
        Ok(())
    }

    /// Returns the active segment, after starting a new one if it has no space for `body_bytes`.
    fn reserve_space(&mut self, body_bytes: usize) -> Result<&mut ActiveSegment, StorageError> {
        if !self.active.as_ref().is_some_and(|active| active.has_space(body_bytes)) {
            self.switch_segment(body_bytes)?;
        }
        Ok(self.active.as_mut().expect("switch_segment sets the active segment"))
    }

    pub fn append_body(&mut self, kind: RecordKind, parts: &[&[u8]]) -> Result<Location, StorageError> {
        let size_bytes = parts.iter().map(|part| part.len()).sum();
        if size_bytes > MAX_RECORD_BODY_BYTES {
            let limit_bytes = MAX_RECORD_BODY_BYTES;
            return Err(StorageError::TooLarge { kind: "log record", size_bytes, limit_bytes });
        }
        self.reserve_space(size_bytes)?.append_record(kind, parts)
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
            LogRecord::Final(block) => self.append_final_block(block)?,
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
        self.finish_imported_range()?;
        self.manifest.stored_height = height;
        self.blocks.findings.set_damaged(height, true);
        Ok(())
    }

    /// Continues an imported log at `start`, after a gap.
    pub fn skip_heights_below(&mut self, start: RangeStart) -> Result<(), StorageError> {
        self.finish_imported_range()?;
        self.manifest.skip_heights_below(start);
        self.publish_gaps();
        Ok(())
    }

    fn finish_imported_range(&mut self) -> Result<(), StorageError> {
        self.sync_records(None)?;
        self.recovered_state = self.get_signing_state().cloned();
        self.active = None;
        self.manifest.batches.clear();
        Ok(())
    }

    /// Returns the heights that neither log holds. Every appended block must be published.
    pub fn compute_gaps(&self) -> Arc<Gaps> {
        Arc::new(self.manifest.tail.gaps.compute_intersection(&self.earlier_log.gaps))
    }

    pub fn publish_gaps(&self) {
        let (gaps, proofs) = (self.compute_gaps(), self.manifest.tail.proofs.clone());
        self.blocks.update_extent(|extent| (extent.gaps, extent.proofs) = (gaps, proofs));
    }

    fn append_batch(&mut self, batch: &Batch) -> Result<(), StorageError> {
        let location = self.append_body(RecordKind::Batch, &[&batch.digest.0, &batch.encoding])?;
        self.manifest.add_batch(get_batch_key(&batch.to_tip()), location);
        Ok(())
    }

    /// A log must not mix two histories, since its checkpoints and derived files would then belong to either.
    pub fn check_same_block(&self, stored: &FinalBlock, block: &FinalBlock) -> Result<(), StorageError> {
        if stored.summary.block == block.summary.block {
            return Ok(());
        }
        let directory = self.blocks.disk.directory.clone();
        Err(StorageError::ConflictingBlock { directory, height: block.header.height })
    }

    fn append_final_block(&mut self, block: Arc<FinalBlock>) -> Result<(), StorageError> {
        let (height, stored_height) = (block.header.height, self.manifest.stored_height);
        if height > stored_height + 1 {
            return Err(StorageError::HeightGap { height, stored_height });
        }
        let mut stored = StoredBlock::without_batches(block);
        // After a start that damage has set back, the height can have a record in either log.
        if height <= stored_height {
            if let Some(pending) = self.pending_blocks.remove(&height) {
                self.write_block(pending)?;
            }
            self.publish_height(height)?;
            if let Ok(local) = self.blocks.read_block(height) {
                self.check_same_block(&local.block, &stored.block)?;
                stored = local.with_record(merge_records(&local.block, &stored.block));
            }
        }
        for (location, tip) in stored.batch_locations.iter_mut().zip(&stored.block.batches) {
            *location = self.manifest.batches.get(&get_batch_key(tip)).copied().unwrap_or(*location);
        }
        let is_complete = stored.has_all_locations();
        self.append_stored_block(stored, is_complete, true)
    }

    /// See [`UnpublishedBlock`] for the flags.
    pub fn append_stored_block(
        &mut self,
        stored: StoredBlock,
        is_complete: bool,
        is_appended: bool,
    ) -> Result<(), StorageError> {
        // A start cannot do without an epoch proof, so it gets a second copy until the next manifest has it.
        // The padding keeps the two copies in different pages.
        if let Some(proof) = stored.block.next_epoch.as_ref().and_then(|_| stored.block.to_epoch_proof()) {
            self.append_body(RecordKind::EpochProof, &[&encode(&proof)])?;
            self.reserve_space(PAGE_BYTES + SECTOR_BYTES)?.append_padding(PAGE_BYTES);
        }
        let location = self.append_body(RecordKind::Final, &[&encode(&stored)])?;
        if let Some(segment) = self.blocks.segments.get_newest_segment()
            && stored.block.header.height <= segment.previous_height
        {
            self.blocks.segments.rewrites.lock().add_record(segment.base, stored.block.header.height);
        }
        self.manifest.add_final_block(&stored.block);
        self.manifest
            .tail
            .record_references(&stored, self.blocks.segments.find_base(stored.block.header.height));
        self.unpublished_blocks.push(UnpublishedBlock { stored, location, is_complete, is_appended });
        Ok(())
    }

    pub fn has_unpublished_block(&self, height: u64) -> bool {
        self.unpublished_blocks.iter().any(|block| block.stored.block.header.height == height)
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
        self.unpublished_blocks.drain(..).try_for_each(|block| self.blocks.publish_block(&block))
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
        // In format version 1 a `prepared` may need batches that no stored proposal names, so they stay until it changes.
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
}
