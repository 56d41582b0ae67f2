//! Reads of final blocks and their batches, and the record of which heights are readable or damaged.
//!
//! Invariant: every result comes from a record whose checksum was verified; a failed read of a final, unpruned
//! height puts that height on the damage list.
//! Memory: [`CACHE_BYTES`] of decoded blocks and twice [`MAX_DAMAGED_HEIGHTS`] heights.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{ControlFlow, Range},
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use stockade_types::{DeliverySummary, Digest, FinalBlock, SigningState};

use crate::{
    ReadError, StorageError,
    active_segment::ActiveSegment,
    disk::{Disk, LOG_DIRECTORY},
    earlier_log::{EARLIER_LOG_DIRECTORY, FIRST_EARLIER_POSITION},
    height_index::{self, HeightEntry, HeightIndex},
    record::{Location, RecordKind},
    segments::{Segment, Segments},
    summary_copies::{self, SummaryCopies},
};

const CACHE_BYTES: usize = 2 << 20;
const MAX_CACHED_BLOCKS: usize = 128;
/// Further damage is listed when a later read or scrub finds it again.
pub const MAX_DAMAGED_HEIGHTS: usize = 1024;
/// Minimum time between two scans of one segment to rebuild index entries.
const REBUILD_INTERVAL: Duration = Duration::from_secs(60);
/// A batch record's body starts with the batch's digest.
const BATCH_DIGEST_BYTES: usize = 32;

/// The body of a final record.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct StoredBlock {
    pub block: Arc<FinalBlock>,
    /// Parallel to `block.batches`.
    pub batch_locations: Vec<Location>,
}

/// The readable part of the log.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    pub first_height: u64,
    pub first_index: u64,
    /// The height that the replica has replayed or appended.
    pub final_height: u64,
    pub message_count: u64,
    pub certified_height: u64,
    /// Exceeds `final_height` while the replica catches up after a start that damage has set back.
    pub stored_height: u64,
    /// The greatest height of the log's prefix of unconfirmed records, or a height below `first_height`.
    pub unconfirmed_height: u64,
    /// A height that is or was the first one, and `summary.previous` of its block.
    pub first_parent: Option<(u64, Digest)>,
}

impl Extent {
    /// Starts the range at `height`, whose first message has `first_index`, unless it already starts lower.
    pub fn lower_start(&mut self, height: u64, first_index: u64) {
        (self.first_height, self.first_index) =
            (height, first_index).min((self.first_height, self.first_index));
    }

    /// Call it for each block that becomes readable.
    pub fn record_block(&mut self, block: &FinalBlock) {
        let height = block.header.height;
        if height == self.first_height {
            self.first_parent = Some((height, block.summary.previous));
        }
        if block.is_unconfirmed() {
            self.unconfirmed_height = self.unconfirmed_height.max(height);
        } else if height == self.unconfirmed_height {
            self.unconfirmed_height = height.saturating_sub(1);
        }
    }

    fn to_pruned_error(self) -> ReadError {
        ReadError::Pruned { first_height: self.first_height, first_index: self.first_index }
    }

    fn check_height(self, height: u64) -> Result<(), ReadError> {
        if height == 0 || height > self.stored_height {
            Err(ReadError::NotFinal { final_height: self.final_height })
        } else if height < self.first_height {
            Err(self.to_pruned_error())
        } else {
            Ok(())
        }
    }
}

pub struct BlockStore {
    pub disk: Arc<Disk>,
    pub segments: Segments,
    pub earlier_segments: Segments,
    pub heights: HeightIndex,
    pub summaries: SummaryCopies,
    /// See [`crate::Reader::has_finished_first_scrub`].
    pub has_finished_first_scrub: AtomicBool,
    /// See [`crate::Reader::set_scrub_awaited`].
    pub is_scrub_awaited: AtomicBool,
    extent: Mutex<Extent>,
    extent_changed: Condvar,
    damaged_heights: Mutex<BTreeSet<u64>>,
    /// The unconfirmed records above [`Extent::unconfirmed_height`], which are repairs from a single holder.
    unconfirmed_repairs: Mutex<BTreeSet<u64>>,
    /// Keyed by location, so that a repair needs no invalidation. In the order of insertion.
    cache: Mutex<VecDeque<(Location, Arc<StoredBlock>)>>,
    /// When each recently rebuilt segment was scanned, by base position. Held during a rebuild.
    rebuild_times: Mutex<BTreeMap<u64, Instant>>,
}

impl BlockStore {
    pub fn open(disk: Disk) -> Result<Self, StorageError> {
        let disk = Arc::new(disk);
        Ok(Self {
            segments: Segments::open(disk.clone(), LOG_DIRECTORY)?,
            earlier_segments: Segments::open(disk.clone(), EARLIER_LOG_DIRECTORY)?,
            heights: HeightIndex::open(disk.clone())?,
            summaries: SummaryCopies::open(&disk),
            disk,
            has_finished_first_scrub: AtomicBool::new(false),
            is_scrub_awaited: AtomicBool::new(false),
            extent: Mutex::default(),
            extent_changed: Condvar::new(),
            damaged_heights: Mutex::default(),
            unconfirmed_repairs: Mutex::default(),
            cache: Mutex::default(),
            rebuild_times: Mutex::default(),
        })
    }

    /// Returns the log to which `position` belongs.
    fn select_segments(&self, position: u64) -> &Segments {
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
        let segments = self.select_segments(segment.base);
        let (disk, path) = (self.disk.clone(), segments.get_path(segment));
        let active = ActiveSegment::create(disk, path, segment.base, manifest, signing_state, record_bytes)?;
        segments.add_segment(segment)?;
        segments.set_end_position(active.get_written_position());
        Ok(active)
    }

    pub fn get_extent(&self) -> Extent {
        *self.extent.lock()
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
        let Extent { first_height, stored_height, .. } = self.get_extent();
        let entry_count = (stored_height + 1).saturating_sub(first_height);
        self.segments.get_used_bytes()
            + self.earlier_segments.get_used_bytes()
            + entry_count * (height_index::ENTRY_BYTES + summary_copies::ENTRY_BYTES)
    }

    /// Frees the index entries and the summary copies below `height`.
    pub fn discard_entries_below(&self, height: u64) {
        self.heights.discard_entries_below(height);
        self.summaries.discard_summaries_below(height);
    }

    pub fn get_damaged_heights(&self) -> Vec<u64> {
        let first_height = self.get_extent().first_height;
        let mut damaged_heights = self.damaged_heights.lock();
        damaged_heights.retain(|&height| height >= first_height);
        damaged_heights.iter().copied().collect()
    }

    pub fn get_unconfirmed_repairs(&self) -> Vec<u64> {
        let first_height = self.get_extent().first_height;
        let mut heights = self.unconfirmed_repairs.lock();
        heights.retain(|&height| height >= first_height);
        heights.iter().copied().collect()
    }

    /// Lists the height of `block` if it is an unconfirmed repair, and otherwise removes it from that list.
    pub fn update_unconfirmed_repairs(&self, block: &FinalBlock) {
        let height = block.header.height;
        let is_listed = block.is_unconfirmed() && height > self.get_extent().unconfirmed_height;
        let mut heights = self.unconfirmed_repairs.lock();
        if !is_listed {
            heights.remove(&height);
        } else if heights.len() < MAX_DAMAGED_HEIGHTS {
            heights.insert(height);
        }
    }

    /// Returns whether [`Self::report_damage`] would list another height.
    pub fn can_list_damage(&self) -> bool {
        self.damaged_heights.lock().len() < MAX_DAMAGED_HEIGHTS
    }

    /// Adds `height` to a full list, and removes the lowest height.
    pub fn replace_lowest_damage(&self, height: u64) {
        let mut damaged_heights = self.damaged_heights.lock();
        if damaged_heights.len() >= MAX_DAMAGED_HEIGHTS && damaged_heights.insert(height) {
            damaged_heights.pop_first();
        }
    }

    pub fn clear_damage(&self, height: u64) {
        self.damaged_heights.lock().remove(&height);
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
        self.list_damage(height);
        ReadError::Damaged { height }
    }

    pub fn list_damage(&self, height: u64) {
        let mut damaged_heights = self.damaged_heights.lock();
        if damaged_heights.len() < MAX_DAMAGED_HEIGHTS && damaged_heights.insert(height) {
            tracing::warn!(height, "stored block is damaged");
        }
    }

    pub fn read_entry(&self, height: u64) -> Result<HeightEntry, ReadError> {
        self.get_extent().check_height(height)?;
        let entry = self.heights.read_entry(height).or_else(|| {
            self.rebuild_entries(height);
            self.heights.read_entry(height)
        });
        entry.ok_or_else(|| self.report_damage(height))
    }

    /// Rewrites the invalid index entries of the segment that holds `height`.
    fn rebuild_entries(&self, height: u64) {
        let mut rebuild_times = self.rebuild_times.lock();
        rebuild_times.retain(|_, time| time.elapsed() < REBUILD_INTERVAL);
        let earlier_segment = self
            .earlier_segments
            .list_segments()
            .into_iter()
            .rfind(|segment| segment.previous_height > height);
        let segment = earlier_segment.or_else(|| self.segments.find_segment(height));
        let Some(segment) = segment.filter(|segment| !rebuild_times.contains_key(&segment.base)) else {
            return;
        };
        rebuild_times.insert(segment.base, Instant::now());
        // A later copy of a block is a repair of the earlier one, and every repair is in the main log.
        let get_age = |entry: HeightEntry| (entry.location.position < FIRST_EARLIER_POSITION, entry.location);
        if let Err(error) = self.index_segment(segment, |stored, entry| get_age(stored) < get_age(entry)) {
            tracing::warn!(%error, height, "cannot rebuild the height index");
        }
    }

    /// Returns the main log's first height, and the position at which it was pruned to that height. A record below both is
    /// older than the earlier log, and its batches may be deleted. Without an earlier log, both are 0.
    pub fn find_pruning_boundary(&self) -> (u64, u64) {
        if self.earlier_segments.list_segments().is_empty() {
            return (0, 0);
        }
        let segments = self.segments.list_segments();
        let read_first_height =
            |segment: &Segment| Some(self.segments.read_manifest(*segment).ok()??.first_height);
        let first_height = segments.iter().rev().find_map(read_first_height).unwrap_or(0);
        // Pruning starts a new segment, whose manifest has the new first height.
        let index = segments.partition_point(|segment| {
            read_first_height(segment).unwrap_or(segment.previous_height.saturating_add(1)) < first_height
        });
        (first_height, segments.get(index).map_or(0, |segment| segment.base))
    }

    /// Writes the index entry of each unpruned block in `segment`, unless `should_replace`, given the stored entry and the
    /// new one, keeps a valid stored entry. Returns the height and the entry of the last block.
    pub fn index_segment(
        &self,
        segment: Segment,
        should_replace: impl Fn(HeightEntry, HeightEntry) -> bool,
    ) -> Result<Option<(u64, HeightEntry)>, StorageError> {
        let mut result = Ok(None);
        let (first_height, pruning_position) = self.find_pruning_boundary();
        self.select_segments(segment.base).scan_segment(segment, |location, kind, body| {
            if kind == RecordKind::Final
                && let Ok(StoredBlock { block, .. }) = borsh::from_slice(body)
                && (block.header.height >= first_height || location.position >= pruning_position)
            {
                self.summaries.restore_summary(&block.summary);
                let (height, entry) = (block.header.height, HeightEntry::new(&block, location));
                let write_result =
                    self.heights.restore_entry(height, entry, |stored| should_replace(stored, entry));
                result = write_result.map(|()| Some((height, entry)));
            }
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        result
    }

    fn read_block_at(&self, height: u64, location: Location) -> Result<StoredBlock, ReadError> {
        let body = self.select_segments(location.position).read_record(location, RecordKind::Final);
        body.and_then(|body| borsh::from_slice::<StoredBlock>(&body).ok())
            .filter(|stored| stored.block.header.height == height)
            .ok_or_else(|| self.report_damage(height))
    }

    /// Returns the summary whose digest `child` states, from its copy or else from the damaged record.
    pub fn find_parent_summary(&self, child: &DeliverySummary) -> Option<DeliverySummary> {
        let height = child.height.checked_sub(1)?;
        let is_parent = |summary: &DeliverySummary| summary.compute_digest() == child.previous;
        if let Some(summary) = self.summaries.read_unverified_summary(height).filter(is_parent) {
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

    /// Reads the first block, and finds the end of the unconfirmed records, which are a prefix of the log.
    pub fn recover_unconfirmed_height(&self) {
        let Extent { first_height, final_height, .. } = self.get_extent();
        let (mut candidates, mut middle) = (first_height..final_height + 1, first_height);
        while !candidates.is_empty() {
            // Doubling steps pass a damaged range with few reads.
            let probes = (0..u32::BITS).map(|exponent| middle + (1 << exponent) - 1);
            let stored = (probes.take_while(|height| candidates.contains(height)))
                .find_map(|height| self.read_uncached_block(height).ok())
                .inspect(|stored| self.update_extent(|extent| extent.record_block(&stored.block)));
            match stored.filter(|stored| stored.block.is_unconfirmed()) {
                Some(stored) => candidates.start = stored.block.header.height + 1,
                None => candidates.end = middle,
            }
            middle = candidates.start.midpoint(candidates.end);
        }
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

    /// Returns the encoding of `stored.block.batches[batch_index]`.
    pub fn read_batch(&self, stored: &StoredBlock, batch_index: usize) -> Result<Bytes, ReadError> {
        let batch =
            stored.batch_locations.get(batch_index).and_then(|&location| self.read_batch_at(location));
        let expected_digest = stored.block.batches.get(batch_index).map(|tip| &tip.digest.0[..]);
        (batch.filter(|(digest, _)| Some(&digest[..]) == expected_digest).map(|(_, encoding)| encoding))
            .ok_or_else(|| self.report_damage(stored.block.header.height))
    }

    /// Returns the height of the block that delivers the message at `index`.
    pub fn find_height(&self, index: u64) -> Result<u64, ReadError> {
        let extent = self.get_extent();
        if index >= extent.message_count {
            return Err(ReadError::NotFinal { final_height: extent.final_height });
        }
        if index < extent.first_index {
            return Err(extent.to_pruned_error());
        }
        let mut candidates = extent.first_height..extent.final_height + 1;
        loop {
            let (height, entry) = self.read_entry_near_middle(candidates.clone())?;
            if index < entry.first_index {
                candidates.end = height;
            } else if index >= entry.get_end_index() {
                candidates.start = height + 1;
            } else {
                return Ok(height);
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
