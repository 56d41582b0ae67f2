//! Reads of final blocks and their batches.
//!
//! Invariant: every result comes from a record whose checksum was verified; a failed read of a final, held height
//! lists that height as damaged, unless a repair has replaced the record meanwhile.
//! Memory: [`CACHE_BYTES`] of decoded blocks.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Range, RangeInclusive},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use stockade_types::{DeliverySummary, FinalBlock, HeightRanges, SigningState};

use crate::{
    ReadError, StorageError,
    active_segment::ActiveSegment,
    disk::{Disk, LOG_DIRECTORY},
    extent::{Extent, Head},
    findings::{AwaitedRepairs, Findings},
    height_index::{self, HeightEntry, HeightIndex},
    layout::{EARLIER_LOG_DIRECTORY, FIRST_EARLIER_POSITION},
    pinned_summaries::PinnedSummaries,
    record::{LOCATION_BYTES, Location, RecordKind},
    segment_name::Segment,
    segments::Segments,
    stored_block::{BATCH_DIGEST_BYTES, StoredBlock, UnpublishedBlock},
    summary_copies::SummaryCopies,
};

const CACHE_BYTES: usize = 2 << 20;
const MAX_CACHED_BLOCKS: usize = 128;

pub struct BlockStore {
    pub disk: Arc<Disk>,
    pub segments: Segments,
    pub earlier_segments: Segments,
    pub heights: HeightIndex,
    pub summaries: SummaryCopies,
    pub pinned: PinnedSummaries,
    pub findings: Findings,
    pub awaited_repairs: Mutex<Option<AwaitedRepairs>>,
    /// See [`crate::Reader::has_finished_first_scrub`].
    pub has_finished_first_scrub: AtomicBool,
    /// See [`crate::Reader::set_scrub_awaited`].
    pub is_scrub_awaited: AtomicBool,
    /// Held while a record becomes the readable one, and while a reader updates the findings of the record that it has read.
    publication_lock: Mutex<()>,
    extent: Mutex<Extent>,
    extent_changed: Condvar,
    appended_block_count: AtomicU64,
    /// Keyed by location, so that a repair needs no invalidation. In the order of insertion.
    cache: Mutex<VecDeque<(Location, Arc<StoredBlock>)>>,
    /// When each recently rebuilt segment was scanned, by base position. Held during a rebuild.
    pub rebuild_times: Mutex<BTreeMap<u64, Instant>>,
}

impl BlockStore {
    pub fn open(disk: Disk) -> Result<Self, StorageError> {
        let head = if disk.is_read_only { Head::Stored } else { Head::Final };
        let disk = Arc::new(disk);
        Ok(Self {
            segments: Segments::open(disk.clone(), LOG_DIRECTORY)?,
            earlier_segments: Segments::open(disk.clone(), EARLIER_LOG_DIRECTORY)?,
            heights: HeightIndex::open(disk.clone())?,
            summaries: SummaryCopies::open(&disk),
            pinned: PinnedSummaries::open(disk.clone()),
            findings: Findings::open(disk.clone()),
            awaited_repairs: Mutex::default(),
            disk,
            has_finished_first_scrub: AtomicBool::new(false),
            is_scrub_awaited: AtomicBool::new(false),
            publication_lock: Mutex::default(),
            extent: Mutex::new(Extent { head, ..Extent::default() }),
            extent_changed: Condvar::new(),
            appended_block_count: AtomicU64::new(0),
            cache: Mutex::default(),
            rebuild_times: Mutex::default(),
        })
    }

    /// Returns the log to which `position` belongs.
    pub fn select_segments(&self, position: u64) -> &Segments {
        if position < FIRST_EARLIER_POSITION { &self.segments } else { &self.earlier_segments }
    }

    /// Removes `positions`, which must belong to one log, from the page cache.
    pub fn drop_cached_pages(&self, positions: Range<u64>) {
        self.select_segments(positions.start).drop_cached_pages(positions);
    }

    /// Creates `segment` at the end of its log, whose last segment must already be synced.
    pub fn start_segment(
        &self,
        segment: Segment,
        manifest: &[u8],
        signing_state: Option<SigningState>,
        record_bytes: u64,
    ) -> Result<ActiveSegment, StorageError> {
        self.heights.sync_entries()?;
        self.findings.save_changes();
        let segments = self.select_segments(segment.base);
        let (disk, path) = (self.disk.clone(), segments.get_path(segment));
        let active = ActiveSegment::create(disk, path, segment.base, manifest, signing_state, record_bytes)?;
        segments.add_segment(segment)?;
        segments.set_end_position(active.get_written_position());
        Ok(active)
    }

    pub fn get_extent(&self) -> Extent {
        self.extent.lock().clone()
    }

    pub fn update_extent(&self, update: impl FnOnce(&mut Extent)) {
        update(&mut self.extent.lock());
        self.extent_changed.notify_all();
    }

    pub fn wait_for_height(&self, height: u64, timeout: Duration) -> bool {
        let mut extent = self.extent.lock();
        self.extent_changed.wait_while_for(&mut extent, |extent| extent.final_height < height, timeout);
        extent.final_height >= height
    }

    pub fn get_used_bytes(&self) -> u64 {
        let entry_count = self.get_extent().get_held_ranges().count_heights();
        self.segments.get_used_bytes()
            + self.earlier_segments.get_used_bytes()
            + entry_count * height_index::ENTRY_BYTES
            + self.summaries.get_used_bytes()
            + self.pinned.get_used_bytes()
    }

    /// Returns the number of blocks that this process has appended.
    pub fn count_appended_blocks(&self) -> u64 {
        self.appended_block_count.load(Ordering::Relaxed)
    }

    /// Makes a written record the one that readers get.
    pub fn publish_block(&self, unpublished: &UnpublishedBlock) -> Result<(), StorageError> {
        let &UnpublishedBlock { ref stored, location, is_complete, is_appended } = unpublished;
        let (block, height) = (&stored.block, stored.block.header.height);
        let _guard = self.publication_lock.lock();
        self.heights.write_entry(height, HeightEntry::new(block, location))?;
        self.summaries.write_summary(&block.summary);
        self.pinned.write_summary(&block.summary);
        // The findings come first, so that no reader takes a new incomplete block for an intact one.
        self.update_findings(block, is_complete);
        self.appended_block_count.fetch_add(u64::from(is_appended), Ordering::Relaxed);
        self.update_extent(|extent| {
            if is_appended {
                extent.final_height = extent.final_height.max(height);
                extent.stored_height = extent.stored_height.max(height);
            }
            if height <= extent.final_height {
                extent.message_count = extent.message_count.max(block.summary.get_end_index());
            }
            extent.proofs.remove_obsolete_proofs(block);
            extent.record_block(block);
        });
        Ok(())
    }

    /// `block` is the readable record of its height.
    pub fn update_findings(&self, block: &FinalBlock, is_complete: bool) {
        let height = block.header.height;
        self.findings.set_damaged(height, !is_complete);
        self.findings.set_unconfirmed(height..=height, block.is_unconfirmed());
    }

    /// Returns the height of a scanned record if the findings can be wrong about it.
    pub fn select_suspect(&self, stored: &StoredBlock) -> Option<RangeInclusive<u64>> {
        let height = stored.block.header.height;
        (stored.block.is_unconfirmed() || !stored.has_all_locations() || self.findings.is_unconfirmed(height))
            .then_some(height..=height)
    }

    /// Updates the findings of the held `suspects` from their records, without reading a batch.
    pub fn restore_findings(&self, suspects: &HeightRanges) {
        let held_ranges = self.get_extent().get_held_ranges();
        self.findings.retain_heights(&held_ranges);
        for height in suspects.compute_intersection(&held_ranges).iter_ranges().flatten() {
            match self.read_uncached_block(height) {
                Ok(stored) => {
                    let is_complete = stored.has_all_locations() && !self.findings.is_damaged(height);
                    self.update_findings(&stored.block, is_complete);
                }
                Err(_) => self.findings.set_damaged(height, true),
            }
        }
    }

    /// Returns the error for a failed read of `height`, and lists the height unless it was pruned meanwhile.
    pub fn report_damage(&self, height: u64) -> ReadError {
        let extent = self.get_extent();
        if let Err(error) = extent.check_height(height) {
            return error;
        }
        if height > extent.final_height {
            return ReadError::NotFinal { final_height: extent.final_height };
        }
        self.findings.set_damaged(height, true);
        ReadError::Damaged { height }
    }

    /// Runs `update` if `stored` is still the readable record of its height. Returns `None` otherwise.
    fn update_unless_replaced<T>(&self, stored: &StoredBlock, update: impl FnOnce() -> T) -> Option<T> {
        let height = stored.block.header.height;
        let location = self.read_entry(height).ok()?.location;
        self.read_block_at(height, location).ok().filter(|current| current == stored)?;
        self.update_unless_moved(height, location, update)
    }

    /// Runs `update` unless the index has another location than `location` for `height`.
    fn update_unless_moved<T>(
        &self,
        height: u64,
        location: Location,
        update: impl FnOnce() -> T,
    ) -> Option<T> {
        let _guard = self.publication_lock.lock();
        self.heights.read_entry(height).is_none_or(|entry| entry.location == location).then(update)
    }

    /// Like [`Self::report_damage`], for a failed read of the content of `stored`.
    pub fn report_content_damage(&self, stored: &StoredBlock) -> ReadError {
        let height = stored.block.header.height;
        (self.update_unless_replaced(stored, || self.report_damage(height)))
            .or_else(|| self.extent.lock().check_height(height).err())
            .unwrap_or(ReadError::Damaged { height })
    }

    pub fn read_entry(&self, height: u64) -> Result<HeightEntry, ReadError> {
        self.extent.lock().check_height(height)?;
        let entry = self.heights.read_entry(height).or_else(|| {
            self.rebuild_entries(height);
            self.heights.read_entry(height)
        });
        entry.ok_or_else(|| self.report_damage(height))
    }

    fn read_block_at(&self, height: u64, location: Location) -> Result<StoredBlock, ReadError> {
        let body = self.select_segments(location.position).read_record(location, RecordKind::Final);
        body.and_then(|body| borsh::from_slice::<StoredBlock>(&body).ok())
            .filter(|stored| stored.block.header.height == height)
            .ok_or_else(|| {
                let error = self.update_unless_moved(height, location, || self.report_damage(height));
                error.unwrap_or(ReadError::Damaged { height })
            })
    }

    /// Returns the summary whose digest `child` states, from its copy or else from the damaged record.
    pub fn find_parent_summary(&self, child: &DeliverySummary) -> Option<DeliverySummary> {
        let height = child.height.checked_sub(1)?;
        let is_parent = |summary: &DeliverySummary| summary.compute_digest() == child.previous;
        let read_pinned = || self.pinned.read_unverified_summary(height).filter(is_parent);
        if let Some(summary) =
            self.summaries.read_unverified_summary(height).filter(is_parent).or_else(read_pinned)
        {
            return Some(summary);
        }
        let location = self.read_entry(height).ok()?.location;
        let record = self.select_segments(location.position).read_unverified_record(location).ok()??;
        // A summary starts with a digest and its height.
        let windows = record.get(size_of_val(&child.previous)..)?.array_windows().enumerate();
        (windows.filter(|(_, bytes)| **bytes == height.to_le_bytes()))
            .filter_map(|(offset, _)| borsh::BorshDeserialize::deserialize(&mut &record[offset..]).ok())
            .find(is_parent)
    }

    /// Reads from the disk, for sequential passes that would only displace the cache's content.
    pub fn read_uncached_block(&self, height: u64) -> Result<StoredBlock, ReadError> {
        self.read_block_at(height, self.read_entry(height)?.location)
    }

    /// Lists the unconfirmed records at the start of the head's range. In format version 2 they are a prefix of the log.
    pub fn find_unconfirmed_prefix(&self) {
        let extent = self.get_extent();
        let first_height = extent.get_head_start().height;
        let (mut candidates, mut middle) = (first_height..extent.final_height + 1, first_height);
        while !candidates.is_empty() {
            // Doubling steps pass a damaged range with few reads.
            let probes = (0..u32::BITS).map(|exponent| middle + (1 << exponent) - 1);
            let stored = (probes.take_while(|height| candidates.contains(height)))
                .find_map(|height| self.read_uncached_block(height).ok());
            match stored.filter(|stored| stored.block.is_unconfirmed()) {
                Some(stored) => candidates.start = stored.block.header.height + 1,
                None => candidates.end = middle,
            }
            middle = candidates.start.midpoint(candidates.end);
        }
        self.findings.set_unconfirmed(first_height..=candidates.start - 1, true);
    }

    pub fn read_block(&self, height: u64) -> Result<Arc<StoredBlock>, ReadError> {
        let location = self.read_entry(height)?.location;
        let is_match = |(cached, stored): &&(Location, Arc<StoredBlock>)| {
            *cached == location && stored.block.header.height == height
        };
        if let Some((_, stored)) = self.cache.lock().iter().rfind(is_match) {
            return Ok(stored.clone());
        }
        let stored = Arc::new(self.read_block_at(height, location)?);
        let mut cache = self.cache.lock();
        let mut cached_bytes: usize = cache.iter().map(|(location, _)| location.length as usize).sum();
        while (cached_bytes + location.length as usize > CACHE_BYTES || cache.len() >= MAX_CACHED_BLOCKS)
            && let Some((evicted, _)) = cache.pop_front()
        {
            cached_bytes -= evicted.length as usize;
        }
        cache.push_back((location, stored.clone()));
        Ok(stored)
    }

    /// Returns the digest and the encoding of the batch at `location`.
    pub fn read_batch_at(&self, location: Location) -> Option<(Bytes, Bytes)> {
        let body = self.select_segments(location.position).read_record(location, RecordKind::Batch);
        let mut encoding = body.filter(|body| body.len() >= BATCH_DIGEST_BYTES)?;
        Some((encoding.split_to(BATCH_DIGEST_BYTES), encoding))
    }

    fn try_read_batch(&self, stored: &StoredBlock, batch_index: usize) -> Option<Bytes> {
        let (digest, encoding) = self.read_batch_at(*stored.batch_locations.get(batch_index)?)?;
        (digest[..] == stored.block.batches.get(batch_index)?.digest.0).then_some(encoding)
    }

    /// Returns the encoding of `stored.block.batches[batch_index]`.
    pub fn read_batch(&self, stored: &StoredBlock, batch_index: usize) -> Result<Bytes, ReadError> {
        self.try_read_batch(stored, batch_index).ok_or_else(|| self.report_content_damage(stored))
    }

    /// Returns the indexes of the batches of `stored` that cannot be read.
    pub fn find_missing_batches(&self, stored: &StoredBlock) -> Vec<usize> {
        (0..stored.block.batches.len())
            .filter(|&index| self.try_read_batch(stored, index).is_none())
            .collect()
    }

    /// Like [`Self::find_missing_batches`] for the readable record of a height, and updates its findings.
    pub fn verify_batches(&self, stored: &StoredBlock) -> Vec<usize> {
        let missing_indexes = self.find_missing_batches(stored);
        let update = || self.update_findings(&stored.block, missing_indexes.is_empty());
        if missing_indexes.is_empty() && !stored.block.is_unconfirmed() {
            update();
        } else {
            self.update_unless_replaced(stored, update);
        }
        missing_indexes
    }

    /// Yields the end of the damaged record of `height` as unverified locations, from its last batch backward.
    fn read_trailing_locations(&self, height: u64) -> impl Iterator<Item = Location> {
        let record = self.read_entry(height).ok().and_then(|HeightEntry { location, .. }| {
            self.select_segments(location.position).read_unverified_record(location).ok()?
        });
        let mut record = record.unwrap_or_default();
        std::iter::from_fn(move || {
            borsh::from_slice(&record.split_off(record.len().checked_sub(LOCATION_BYTES)?)).ok()
        })
    }

    /// Returns the encodings of the intact batches that the damaged record of `height` lists.
    pub fn read_salvaged_batches(&self, height: u64) -> Vec<Bytes> {
        let batches = (0..).zip(self.read_trailing_locations(height)).map_while(|(count, location)| {
            let batch = self.read_batch_at(location);
            // The number of locations precedes them, so it decodes as the length of one more.
            (batch.is_some() || count == 0 || location.length != count).then_some(batch)
        });
        batches.flatten().map(|(_, encoding)| encoding).collect()
    }

    /// Returns `block` with the batch locations that end the damaged record of its height. They are unverified, so a
    /// wrong one reads as a missing batch.
    pub fn salvage_batches(&self, block: Arc<FinalBlock>) -> StoredBlock {
        let (locations, mut stored) =
            (self.read_trailing_locations(block.header.height), StoredBlock::without_batches(block));
        stored.batch_locations.iter_mut().rev().zip(locations).for_each(|(slot, location)| *slot = location);
        stored
    }

    /// Returns the height of the block that delivers the message at `index`.
    pub fn find_height(&self, index: u64) -> Result<u64, ReadError> {
        let heights = self.get_extent().find_index_range(index)?;
        let mut candidates = heights.clone();
        loop {
            let (height, entry) = self.read_entry_near_middle(candidates.clone())?;
            if index < entry.first_index {
                candidates.end = height;
            } else if index < entry.get_end_index() {
                return Ok(height);
            } else if height + 1 < heights.end {
                candidates.start = height + 1;
            } else {
                // The message is in the gap after the range, unless that gap was filled meanwhile.
                self.extent.lock().check_height(heights.end)?;
                let is_changed = self.get_extent().find_index_range(index)? != heights;
                return if is_changed { self.find_height(index) } else { Err(ReadError::Damaged { height }) };
            }
        }
    }

    /// Steps over lost entries, so that a damaged block does not hide the messages of other blocks.
    fn read_entry_near_middle(&self, heights: Range<u64>) -> Result<(u64, HeightEntry), ReadError> {
        let middle = heights.start.midpoint(heights.end);
        let mut last_error = ReadError::Damaged { height: middle };
        for height in (middle..heights.end).chain((heights.start..middle).rev()) {
            match self.read_entry(height) {
                Ok(entry) => return Ok((height, entry)),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }
}
