//! Rebuilds entries of the height index from the segments.
//!
//! Invariant: the newest intact record of a height wins. A height's first record is in the segment that the names and
//! manifests select, and any later one is in a segment that [`crate::rewrites::Rewrites`] lists. No record in the earlier log is newer than
//! an unpruned record of the same height in the main log.
//! Memory: twice `MAX_REWRITE_SEGMENTS` entries. A rebuild holds 32 bytes per block of the segments that it reads.

use std::{
    collections::BTreeMap,
    ops::ControlFlow,
    time::{Duration, Instant},
};

use crate::{
    StorageError,
    block_store::BlockStore,
    earlier_log::{self, EarlierManifest},
    height_index::HeightEntry,
    layout::FIRST_EARLIER_POSITION,
    record::{Location, RecordKind},
    segment_name::Segment,
    stored_block::StoredBlock,
};

/// Minimum time between two scans of one segment to rebuild index entries.
const REBUILD_INTERVAL: Duration = Duration::from_secs(60);

/// Orders the records of one height from the oldest to the newest.
fn get_write_order(entry: &HeightEntry) -> (bool, Location) {
    (entry.location.position < FIRST_EARLIER_POSITION, entry.location)
}

impl BlockStore {
    /// Rewrites the invalid index entries of the segments that can hold `height`.
    pub fn rebuild_entries(&self, height: u64) {
        let mut rebuild_times = self.rebuild_times.lock();
        rebuild_times.retain(|_, time| time.elapsed() < REBUILD_INTERVAL);
        // No entry is written before all segments are read, so that no reader or crash keeps a superseded record.
        let mut entries = BTreeMap::new();
        let mut read_once = |segment: Segment, entries: &mut BTreeMap<u64, HeightEntry>| {
            if rebuild_times.contains_key(&segment.base) {
                return;
            }
            rebuild_times.insert(segment.base, Instant::now());
            let result = self.scan_blocks(segment, |stored, entry| {
                let newest = entries.entry(stored.block.header.height).or_insert(entry);
                *newest = std::cmp::max_by_key(*newest, entry, get_write_order);
                Ok(())
            });
            if let Err(error) = result {
                tracing::warn!(%error, height, "cannot read a segment to rebuild the height index");
            }
        };
        for segment in
            self.find_earlier_segments(height).into_iter().chain(self.segments.find_segment(height))
        {
            read_once(segment, &mut entries);
        }
        for segments in [&self.earlier_segments, &self.segments] {
            let rewrites = segments.rewrites.lock().clone();
            for segment in segments.list_segments() {
                let heights = rewrites.get_heights(segment);
                if heights.is_some_and(|heights| {
                    heights.contains(&height) || entries.range(heights).next().is_some()
                }) {
                    read_once(segment, &mut entries);
                }
            }
        }
        let result = entries.into_iter().try_for_each(|(height, entry)| {
            self.heights
                .restore_entry(height, entry, |stored| get_write_order(&stored) < get_write_order(&entry))
        });
        if let Err(error) = result {
            tracing::warn!(%error, height, "cannot rebuild the height index");
        }
    }

    /// Returns the segments of the earlier log that can have the first record of `height`.
    fn find_earlier_segments(&self, height: u64) -> Vec<Segment> {
        let mut candidates = Vec::new();
        let segments = self.earlier_segments.list_segments().into_iter().rev();
        for segment in segments.filter(|segment| segment.previous_height > height) {
            match earlier_log::read_manifest(self, segment) {
                Ok(EarlierManifest::Current { gaps, .. }) if !gaps.contains_height(height) => {}
                Ok(EarlierManifest::Damaged) | Err(_) => candidates.push(segment),
                Ok(_) => {
                    candidates.push(segment);
                    break;
                }
            }
        }
        candidates
    }

    /// Returns the height below which the main log was last pruned, and the position at which that happened. A record
    /// below both is older than the earlier log, and its batches may be deleted. Without an earlier log, both are 0.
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

    /// Visits each unpruned block in `segment` with its index entry, and restores the copy of its summary.
    pub fn scan_blocks(
        &self,
        segment: Segment,
        mut visit: impl FnMut(&StoredBlock, HeightEntry) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut result = Ok(());
        let (first_height, pruning_position) = self.find_pruning_boundary();
        self.select_segments(segment.base).scan_segment(segment, |location, kind, body| {
            if kind == RecordKind::Final
                && let Ok(stored) = borsh::from_slice::<StoredBlock>(body)
                && (stored.block.header.height >= first_height || location.position >= pruning_position)
            {
                self.summaries.restore_summary(&stored.block.summary);
                result = visit(&stored, HeightEntry::new(&stored.block, location));
            }
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        result
    }
}
