//! The earlier log: the blocks that a replica fetches for the gaps of the main log, in any order.
//!
//! Its segments have the main log's format, and hold batch and final records. Each manifest lists the gaps that the
//! preceding segments leave, so a start scans only the newest segment.
//! Invariants: every record of a segment belongs to a height below the one in its name. A block is synced before it is
//! readable, and a segment is deleted only after a durable manifest has dropped all heights below its name's.
//! Rationale: in separate files, these blocks are pruned without waiting for the newer blocks that were appended
//! meanwhile, and recovery of the signing state never depends on them.
//! Memory: one write buffer, the gaps, and the records of one round of the writer.

use std::{
    ops::ControlFlow,
    sync::{Arc, mpsc},
};

use stockade_types::{HeightRanges, encode, is_bug_planted};

use crate::{
    StorageError,
    active_segment::ActiveSegment,
    block_store::BlockStore,
    commit::COMMIT_AREA_BYTES,
    deletion::Deletion,
    gaps::{Gaps, RangeStart},
    height_index::HeightEntry,
    layout::FIRST_EARLIER_POSITION,
    record::{Location, RecordKind},
    rewrites::Rewrites,
    segment_name::Segment,
    stored_block::{StoredBlock, UnpublishedBlock},
};

/// Unless blocks arrive in descending order, a new segment also accepts this many heights above its first record's.
const SLACK_HEIGHTS: u64 = if cfg!(test) { 16 } else { 1024 };

pub enum EarlierManifest {
    Current {
        gaps: Gaps,
        pruned_height: u64,
        rewrites: Rewrites,
    },
    /// Format version 2. The segments then hold one descending run, from below the height in the oldest one's name.
    Empty,
    Damaged,
}

pub fn read_manifest(blocks: &BlockStore, segment: Segment) -> Result<EarlierManifest, StorageError> {
    let manifest =
        blocks.earlier_segments.decode_manifest(segment, |body| match body {
            [] => Some(EarlierManifest::Empty),
            _ => borsh::from_slice(body).ok().map(|(gaps, pruned_height, rewrites)| {
                EarlierManifest::Current { gaps, pruned_height, rewrites }
            }),
        })?;
    Ok(manifest.unwrap_or(EarlierManifest::Damaged))
}

fn has_final_record(blocks: &BlockStore, segment: Segment) -> Result<bool, StorageError> {
    let mut has_record = false;
    blocks.earlier_segments.scan_segment(segment, |_, kind, _| {
        has_record = kind == RecordKind::Final;
        if has_record { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok(has_record)
}

pub struct EarlierLog {
    blocks: Arc<BlockStore>,
    segment_bytes: u64,
    active: Option<(Segment, ActiveSegment)>,
    /// The heights without a record in this log, including the unpublished records.
    pub gaps: Gaps,
    /// Segments can still have the pruned records of the heights below it.
    pruned_height: u64,
    unpublished_blocks: Vec<UnpublishedBlock>,
    /// Disconnected once the deletion that has emptied this log is complete.
    emptying_completion: Option<mpsc::Receiver<()>>,
}

impl EarlierLog {
    /// Returns the earlier log of a directory that has none.
    pub fn new(blocks: Arc<BlockStore>, segment_bytes: u64) -> Self {
        blocks.earlier_segments.set_end_position(FIRST_EARLIER_POSITION);
        let gaps = Gaps::from_start(RangeStart::UNBOUNDED);
        Self {
            blocks,
            segment_bytes,
            active: None,
            gaps,
            pruned_height: 0,
            unpublished_blocks: Vec::new(),
            emptying_completion: None,
        }
    }

    /// Scans from the newest segment with an intact manifest, and adds to `suspects` the heights for
    /// [`BlockStore::restore_findings`].
    pub fn recover(
        blocks: Arc<BlockStore>,
        segment_bytes: u64,
        main_gaps: &Gaps,
        suspects: &mut HeightRanges,
    ) -> Result<Self, StorageError> {
        let mut log = Self::new(blocks.clone(), segment_bytes);
        let segments = blocks.earlier_segments.list_segments();
        let Some(&newest) = segments.last() else { return Ok(log) };
        let (file_length, commit) = blocks.earlier_segments.recover_commit(newest)?;
        let length = commit.map_or(file_length.max(COMMIT_AREA_BYTES as u64), |commit| commit.synced_length);
        blocks.earlier_segments.set_end_position(newest.base + length);
        blocks.earlier_segments.measure_deleted_bytes();

        let mut scanned_segments = Vec::new();
        for &segment in segments.iter().rev() {
            let manifest = read_manifest(&blocks, segment)?;
            let is_sufficient = match manifest {
                EarlierManifest::Current { .. } => true,
                EarlierManifest::Empty => has_final_record(&blocks, segment)?,
                EarlierManifest::Damaged => false,
            };
            scanned_segments.push((segment, manifest));
            if is_sufficient {
                break;
            }
            blocks.disk.check_reads()?;
        }
        for (segment, manifest) in scanned_segments.into_iter().rev() {
            log.scan_segment(segment, manifest, segments[0].previous_height, main_gaps, suspects)?;
            blocks.disk.find_bad_sector()?;
        }
        Ok(log)
    }

    /// `run_end_height` is the height in the oldest segment's name.
    fn scan_segment(
        &mut self,
        segment: Segment,
        manifest: EarlierManifest,
        run_end_height: u64,
        main_gaps: &Gaps,
        suspects: &mut HeightRanges,
    ) -> Result<(), StorageError> {
        let (blocks, is_one_run) = (&self.blocks.clone(), matches!(manifest, EarlierManifest::Empty));
        if let EarlierManifest::Current { gaps, pruned_height, rewrites } = manifest {
            (self.gaps, self.pruned_height) = (gaps, pruned_height);
            *blocks.earlier_segments.rewrites.lock() = rewrites;
        }
        // An entry that points into the main log belongs to a newer record, unless that record precedes the pruning.
        let (_, pruning_position) = blocks.find_pruning_boundary();
        let is_outdated = |stored: HeightEntry, entry: HeightEntry| {
            let position = stored.location.position;
            stored.location != entry.location
                && (position < pruning_position || !blocks.segments.contains_position(position))
        };
        blocks.scan_blocks(segment, |stored, entry| {
            suspects.extend(blocks.select_suspect(stored));
            if is_one_run {
                self.gaps = Gaps::from_start(stored.get_start());
                self.gaps.insert_gap(run_end_height, RangeStart::UNBOUNDED);
            } else {
                self.add_record(segment, stored.get_start());
            }
            // If the main log has the height too, its record is the newer one.
            let height = stored.block.header.height;
            if !main_gaps.contains_height(height) {
                return Ok(());
            }
            blocks.heights.restore_entry(height, entry, |old_entry| is_outdated(old_entry, entry))
        })?;
        // The scan skips a damaged record. Its index entry shows that the height is held.
        let is_in_segment = |entry: &HeightEntry| {
            entry.location.position >= segment.base
                && blocks.earlier_segments.contains_position(entry.location.position)
        };
        if !is_one_run {
            let mut entries =
                blocks.heights.read_entries_at_gap_ends(&self.gaps, segment.previous_height, is_in_segment);
            // A log that was emptied starts at the same position, so the entry of a pruned block can point into other records.
            if !entries.is_empty() && !is_bug_planted("stale_entry_is_damage") {
                let get_end = |location: Location| location.position + u64::from(location.length);
                blocks.earlier_segments.scan_segment(segment, |intact, _, _| {
                    entries.retain(|(_, HeightEntry { location, .. })| {
                        get_end(*location) <= intact.position || get_end(intact) <= location.position
                    });
                    if entries.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
                })?;
            }
            for (height, entry) in entries {
                self.gaps.remove_height(RangeStart { height, index: entry.first_index });
                suspects.insert_range(height..=height);
            }
        }
        Ok(())
    }

    fn add_record(&mut self, segment: Segment, block: RangeStart) {
        if !self.gaps.contains_height(block.height) || block.height < self.pruned_height {
            self.blocks.earlier_segments.rewrites.lock().add_record(segment.base, block.height);
        }
        self.gaps.remove_height(block);
    }

    pub fn has_unpublished_block(&self, height: u64) -> bool {
        self.unpublished_blocks.iter().any(|block| block.stored.block.header.height == height)
    }

    /// Starts a segment for heights below `end_height`, with space for `record_bytes`.
    fn switch_segment(&mut self, end_height: u64, record_bytes: u64) -> Result<(), StorageError> {
        self.sync_records()?;
        // A new log's manifest says nothing about the records of the previous log.
        self.emptying_completion.take().into_iter().flatten().for_each(drop);
        let segments = &self.blocks.earlier_segments;
        let segment = Segment { base: segments.get_end_position(), previous_height: end_height };
        let manifest = encode(&(&self.gaps, self.pruned_height, &*segments.rewrites.lock()));
        self.active = Some((segment, self.blocks.start_segment(segment, &manifest, None, record_bytes)?));
        Ok(())
    }

    /// Returns the height below which a segment that begins with a record of `height` accepts records.
    fn choose_end_height(&self, height: u64, main_gaps: &Gaps) -> u64 {
        let gaps = self.gaps.compute_intersection(main_gaps);
        let is_descending = gaps.find_gap_end(height).is_some_and(|next| next.height == height + 1)
            && gaps
                .find_next_gap(height)
                .is_none_or(|(first_height, _)| first_height > height + SLACK_HEIGHTS);
        let slack_heights = if is_descending { 0 } else { SLACK_HEIGHTS };
        (height + 1 + slack_heights).min(main_gaps.find_gap_end(height).map_or(u64::MAX, |next| next.height))
    }

    /// Appends a record that belongs to the block at `height`.
    pub fn append_body(
        &mut self,
        height: u64,
        kind: RecordKind,
        parts: &[&[u8]],
        main_gaps: &Gaps,
    ) -> Result<Location, StorageError> {
        let size_bytes = parts.iter().map(|part| part.len()).sum();
        if !(self.active.as_ref())
            .is_some_and(|(segment, active)| height < segment.previous_height && active.has_space(size_bytes))
        {
            let end_height = self.choose_end_height(height, main_gaps);
            self.switch_segment(end_height, self.segment_bytes.max(size_bytes as u64))?;
        }
        self.active.as_mut().expect("switch_segment sets the active segment").1.append_record(kind, parts)
    }

    pub fn append_block(
        &mut self,
        stored: StoredBlock,
        is_complete: bool,
        main_gaps: &Gaps,
    ) -> Result<(), StorageError> {
        let start = stored.get_start();
        let location = self.append_body(start.height, RecordKind::Final, &[&encode(&stored)], main_gaps)?;
        if let Some((segment, _)) = self.active {
            self.add_record(segment, start);
        }
        self.unpublished_blocks.push(UnpublishedBlock { stored, location, is_complete, is_appended: false });
        Ok(())
    }

    /// Syncs the appended blocks and makes them readable.
    pub fn publish_blocks(&mut self) -> Result<(), StorageError> {
        if self.unpublished_blocks.is_empty() { Ok(()) } else { self.sync_records() }
    }

    fn sync_records(&mut self) -> Result<(), StorageError> {
        let Some((_, active)) = &mut self.active else { return Ok(()) };
        active.sync_records(None)?;
        self.blocks.earlier_segments.set_end_position(active.get_written_position());
        self.unpublished_blocks.drain(..).try_for_each(|block| self.blocks.publish_block(&block))
    }

    /// Returns the greatest height up to `max_height` below which pruning frees whole segments.
    pub fn find_pruning_height(&self, max_height: u64) -> Option<u64> {
        if self.gaps.find_gap_end(max_height) == Some(RangeStart::UNBOUNDED) {
            return Some(max_height);
        }
        let segments = self.blocks.earlier_segments.list_segments().into_iter();
        segments.map(|segment| segment.previous_height).filter(|&height| height <= max_height).max()
    }

    /// Durably drops the heights below `start`. They stay readable until the caller publishes the gaps.
    pub fn drop_heights_below(&mut self, start: RangeStart) -> Result<(), StorageError> {
        if self.gaps.find_range_start(1).height >= start.height {
            return Ok(());
        }
        self.publish_blocks()?;
        self.gaps.insert_gap(1, start);
        self.pruned_height = self.pruned_height.max(start.height);
        self.blocks.earlier_segments.rewrites.lock().remove_heights_below(start.height);
        self.switch_segment(1, 0)
    }

    /// Returns the deletion of the segments that have no held height. The newest one has the manifest, so it stays while
    /// any height is held.
    pub fn remove_unused_segments(&mut self) -> Deletion {
        let (segments, lowest) = (&self.blocks.earlier_segments, self.gaps.find_range_start(1));
        let mut deletion = Deletion::default();
        let Some(newest) = segments.get_newest_segment() else { return deletion };
        deletion.earlier_paths =
            segments.remove_segments(|segment| segment != newest && segment.previous_height <= lowest.height);
        if lowest == RangeStart::UNBOUNDED {
            (self.active, self.pruned_height) = (None, 0);
            let (sender, receiver) = mpsc::channel();
            (deletion.completion, self.emptying_completion) = (Some(sender), Some(receiver));
            deletion.last_earlier_path = segments.remove_segments(|segment| segment == newest).pop();
        }
        deletion
    }
}
