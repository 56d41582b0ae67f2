//! The segments to which the results of the own service are appended.
//!
//! Invariants:
//! - Entries are appended in ascending order of height, and never rewritten.
//! - Only the newest segment has entries that are not durable. After a failed sync nothing more becomes durable.
//!
//! Memory: 24 bytes per segment, and [`MAX_RECENT_ENTRIES`] entries. One file stays open, and each read opens at most one more.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::{self, File},
    io,
    ops::RangeInclusive,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use stockade_types::{HeightRanges, is_bug_planted};

use crate::{
    entry::{Entry, SLOT_BYTES},
    files::{self, FileKind},
    segment::{FIRST_BODY_OFFSET, SLOT_COUNT, Segment, StoredBlock},
};

/// Nearly all reads and signatures are of the newest blocks, and would each search the slots.
const MAX_RECENT_ENTRIES: usize = if cfg!(test) { 4 } else { 256 };

/// A lower and an upper bound of the indexes that have a stored result.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredIndexes {
    /// Each of these has one.
    pub listed: HeightRanges,
    /// These include every other one, and may include gaps.
    pub unlisted: HeightRanges,
}

impl StoredIndexes {
    /// Returns what a replica claims, so that its peers ask it for each result that it has.
    pub fn compute_superset(&self) -> HeightRanges {
        match is_bug_planted("claim_omits_older_results") {
            true => self.listed.clone(),
            false => self.listed.compute_union(&self.unlisted),
        }
    }
}

#[derive(Clone, Copy)]
struct SegmentSize {
    size_bytes: u64,
    /// `None` until the first read of a segment that was complete at the start.
    slot_count: Option<u32>,
}

/// The segment that is appended to.
#[derive(Clone)]
struct Tail {
    segment: Arc<Segment>,
    slot_count: u32,
    durable_count: u32,
    end_offset: u64,
}

#[derive(Default)]
struct State {
    /// By first height.
    segments: BTreeMap<u64, SegmentSize>,
    used_bytes: u64,
    tail: Option<Tail>,
    /// Of the newest intact entry; 0 without one.
    last_height: u64,
    /// That entry, unless the newest segment has no intact one.
    last_entry: Option<Entry>,
    /// The newest entries of `tail` that this process has appended, oldest first.
    recent_entries: VecDeque<Entry>,
    /// The entries up to this height are durable.
    durable_height: u64,
}

/// Any thread may read, sync and prune. One thread appends, through a [`crate::ResultRecorder`].
pub(crate) struct AppendedSegments {
    directory: PathBuf,
    segment_bytes: u64,
    /// Never held during I/O.
    state: Mutex<State>,
    /// Held during a sync and while segments are created or deleted. It has the reason for which nothing more is stored.
    failure: Mutex<Option<String>>,
}

impl AppendedSegments {
    pub fn open(directory: &Path, segment_bytes: u64) -> io::Result<Self> {
        let (directory, mut state) = (directory.to_owned(), State::default());
        for first_height in files::list_heights(&directory, FileKind::Appended)? {
            let size_bytes =
                fs::metadata(files::get_path(&directory, FileKind::Appended, first_height))?.blocks() * 512;
            state.segments.insert(first_height, SegmentSize { size_bytes, slot_count: None });
            state.used_bytes += size_bytes;
        }
        let store = Self { directory, segment_bytes, state: state.into(), failure: Mutex::default() };
        store.recover_tail(u64::MAX)?;
        Ok(store)
    }

    /// Deletes the entries from `height` and those after a torn write, and makes the others durable.
    fn recover_tail(&self, height: u64) -> io::Result<()> {
        let (tail, last_entry) = loop {
            let Some(first_height) = self.state.lock().segments.keys().next_back().copied() else {
                break (None, None);
            };
            let segment = Segment::open(&self.directory, FileKind::Appended, first_height, true)?;
            segment.sync_data()?;
            segment.evict_pages()?;
            let mut slot_count = segment.count_complete_slots();
            if height != u64::MAX {
                slot_count = segment.find_partition(slot_count, height);
            }
            if slot_count == 0 {
                self.delete_segment(first_height)?;
                files::sync_names(&self.directory)?;
                continue;
            }
            segment.clear_slots(slot_count)?;
            files::sync_names(&self.directory)?;
            let last_entry = segment.find_intact_entry((0..slot_count).rev()).map(|(_, entry)| entry);
            let end_offset = (segment.file.metadata()?.len().max(FIRST_BODY_OFFSET))
                .max(last_entry.map_or(0, |entry| entry.get_body_end()));
            let tail = Tail { segment: segment.into(), slot_count, durable_count: slot_count, end_offset };
            break (Some(tail), last_entry);
        };
        let first_height = tail.as_ref().map_or(0, |tail| tail.segment.first_height);
        let last_height = last_entry.map_or(first_height, |entry| entry.get_height());
        let mut state = self.state.lock();
        state.last_entry = last_entry;
        state.recent_entries.clear();
        (state.tail, state.last_height, state.durable_height) = (tail, last_height, last_height);
        Ok(())
    }

    fn delete_segment(&self, first_height: u64) -> io::Result<()> {
        files::delete_file(&files::get_path(&self.directory, FileKind::Appended, first_height))?;
        let mut state = self.state.lock();
        state.used_bytes -= state.segments.remove(&first_height).map_or(0, |size| size.size_bytes);
        Ok(())
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().used_bytes
    }

    /// Returns the greatest height that has results; 0 if the store is empty.
    pub fn get_last_height(&self) -> u64 {
        self.state.lock().last_height
    }

    /// Returns the height up to which the stored results are durable.
    pub fn get_durable_height(&self) -> u64 {
        self.state.lock().durable_height
    }

    /// Returns the first height of the oldest segment.
    pub fn get_first_height(&self) -> Option<u64> {
        self.state.lock().segments.keys().next().copied()
    }

    /// Returns the segment that starts at `first_height`, and the number of its slots.
    fn open_segment(&self, first_height: u64) -> io::Result<(Arc<Segment>, u32)> {
        let state = self.state.lock();
        if let Some(tail) = state.tail.as_ref().filter(|tail| tail.segment.first_height == first_height) {
            return Ok((tail.segment.clone(), tail.slot_count));
        }
        let slot_count = state.segments.get(&first_height).and_then(|size| size.slot_count);
        drop(state);
        let segment = Segment::open(&self.directory, FileKind::Appended, first_height, true)?;
        let slot_count = slot_count.unwrap_or_else(|| segment.count_written_slots());
        let mut state = self.state.lock();
        state.segments.entry(first_height).and_modify(|size| size.slot_count = Some(slot_count));
        Ok((segment.into(), slot_count))
    }

    /// Like [`Self::open_segment`], but returns `None` if the segment has just been pruned.
    fn find_segment(&self, first_height: u64) -> io::Result<Option<(Arc<Segment>, u32)>> {
        match self.open_segment(first_height) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the newest intact entry at or below `height`, if the segment that covers `height` has one.
    pub fn find_last_entry(&self, height: u64) -> io::Result<Option<Entry>> {
        let first_height = self.state.lock().segments.range(..=height).next_back().map(|(first, _)| *first);
        let segment = first_height.map(|first_height| self.find_segment(first_height)).transpose()?.flatten();
        Ok(segment.and_then(|(segment, slot_count)| {
            segment.read_entry(segment.find_partition(slot_count, height.saturating_add(1)).checked_sub(1)?)
        }))
    }

    /// Returns the intact entries at `heights`, in ascending order.
    pub fn list_blocks(&self, heights: RangeInclusive<u64>) -> io::Result<Vec<StoredBlock>> {
        let (state, mut blocks) = (self.state.lock(), Vec::new());
        if heights.is_empty() || *heights.start() > state.last_height {
            return Ok(blocks);
        }
        let is_recent =
            state.recent_entries.front().is_some_and(|oldest| oldest.get_height() <= *heights.start());
        if let Some(Tail { segment, .. }) = state.tail.as_ref().filter(|_| is_recent) {
            let first_position =
                state.recent_entries.partition_point(|entry| entry.get_height() < *heights.start());
            let entries = state
                .recent_entries
                .range(first_position..)
                .take_while(|entry| entry.get_height() <= *heights.end());
            return Ok(entries.map(|&entry| StoredBlock { segment: segment.clone(), entry }).collect());
        }
        let covering = state.segments.range(..=heights.start()).next_back().map_or(0, |(&first, _)| first);
        let first_heights =
            Vec::from_iter(state.segments.range(covering..=*heights.end()).map(|(&first, _)| first));
        drop(state);
        for first_height in first_heights {
            let Some((segment, slot_count)) = self.find_segment(first_height)? else { continue };
            let first_slot = segment.find_partition(slot_count, *heights.start());
            // Damaged slots at the partition can precede the first entry.
            let Some((first_slot, _)) = segment.find_intact_entry(first_slot..slot_count) else { continue };
            let height_count =
                (heights.end() - heights.start()).saturating_add(1).min(SLOT_COUNT.into()) as u32;
            let entries = segment.read_entries(first_slot..slot_count.min(first_slot + height_count));
            let entries = entries.into_iter().filter(|entry| heights.contains(&entry.get_height()));
            blocks.extend(entries.map(|entry| StoredBlock { segment: segment.clone(), entry }));
        }
        Ok(blocks)
    }

    /// Lists the newest `max_run_count` runs without a gap, except the results at `withdrawn` heights.
    pub fn list_indexes(&self, max_run_count: usize, withdrawn: &HeightRanges) -> io::Result<StoredIndexes> {
        let (mut height, mut indexes) = (self.get_last_height(), StoredIndexes::default());
        let Some(first_height) = self.get_first_height() else { return Ok(indexes) };
        let find_entry = |height| self.find_last_entry(height);
        for _ in 0..max_run_count {
            let Some(entry) = find_entry(height)? else { break };
            indexes.listed.insert_range(entry.run_start.index..=entry.chain.end_index.saturating_sub(1));
            height = entry.run_start.height.saturating_sub(1);
        }
        let find_end_index =
            |height| find_entry(height).map(|entry| entry.map(|entry| entry.chain.end_index));
        // The limit or a damaged entry has ended the search above the oldest entry.
        if height >= first_height {
            let end_index = find_end_index(height)?.or(indexes.listed.get_first_height()).unwrap_or(u64::MAX);
            indexes.unlisted.extend(end_index.checked_sub(1).map(|last_index| 0..=last_index));
        }
        for heights in withdrawn.iter_ranges() {
            let below_height = heights.start().saturating_sub(1);
            let first_index = find_end_index(below_height)?;
            let Some(last_index) = find_end_index(*heights.end())?.and_then(|index| index.checked_sub(1))
            else {
                continue;
            };
            let excluded = HeightRanges::from(first_index.unwrap_or(0)..=last_index);
            // A damaged entry hides where the withdrawn results start.
            indexes.unlisted = match first_index.is_none() && below_height >= first_height {
                true => indexes.unlisted.compute_union(&indexes.listed.compute_intersection(&excluded)),
                false => indexes.unlisted.compute_difference(&excluded),
            };
            indexes.listed = indexes.listed.compute_difference(&excluded);
        }
        // A run can start in a pruned segment.
        if let Some(last_index) =
            find_entry(first_height)?.and_then(|entry| entry.get_first_index().checked_sub(1))
        {
            indexes.listed.remove_range(0..=last_index);
            indexes.unlisted.remove_range(0..=last_index);
        }
        Ok(indexes)
    }

    /// Appends `entry`, which is above the last height. `write_body` gets the file and the body's offset. A failed call
    /// can be repeated.
    pub fn append_entry(
        &self,
        entry: Entry,
        write_body: impl FnOnce(&File, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let height = entry.get_height();
        assert!(height > self.get_last_height(), "height {height} is not above the stored results");
        let tail = self.state.lock().tail.clone().filter(|tail| {
            let size_bytes =
                tail.end_offset - FIRST_BODY_OFFSET + u64::from(tail.slot_count) * SLOT_BYTES as u64;
            tail.slot_count < SLOT_COUNT && size_bytes < self.segment_bytes
        });
        // A segment's name is the height of its first entry.
        let tail = tail.filter(|tail| tail.slot_count > 0).map_or_else(|| self.start_segment(height), Ok)?;
        let run_start = entry.compute_run_start(self.state.lock().last_entry);
        let entry =
            Entry { body_offset: tail.end_offset, durable_count: tail.durable_count, run_start, ..entry };
        write_body(&tail.segment.file, entry.body_offset)?;
        tail.segment.write_entry(tail.slot_count, &entry)?;

        let (mut state, size_bytes) = (self.state.lock(), entry.get_body_bytes() + SLOT_BYTES as u64);
        state.segments.entry(tail.segment.first_height).and_modify(|size| {
            *size = SegmentSize { size_bytes: size.size_bytes + size_bytes, slot_count: None };
        });
        state.tail.iter_mut().for_each(|tail| {
            (tail.slot_count, tail.end_offset) = (tail.slot_count + 1, entry.get_body_end());
        });
        (state.used_bytes, state.last_height) = (state.used_bytes + size_bytes, height);
        state.last_entry = Some(entry);
        if state.recent_entries.len() == MAX_RECENT_ENTRIES {
            state.recent_entries.pop_front();
        }
        state.recent_entries.push_back(entry);
        Ok(())
    }

    fn start_segment(&self, first_height: u64) -> io::Result<Tail> {
        let mut failure = self.failure.lock();
        self.sync_tail(&mut failure)?;
        let empty_tail = self.state.lock().tail.take_if(|tail| tail.slot_count == 0);
        empty_tail.map_or(Ok(()), |tail| self.delete_segment(tail.segment.first_height))?;
        let segment = Segment::create(&self.directory, FileKind::Appended, first_height)?.into();
        let tail = Tail { segment, slot_count: 0, durable_count: 0, end_offset: FIRST_BODY_OFFSET };
        let mut state = self.state.lock();
        state.segments.insert(first_height, SegmentSize { size_bytes: 0, slot_count: None });
        state.recent_entries.clear();
        Ok(state.tail.insert(tail).clone())
    }

    /// Makes every appended result durable. It costs nothing if they all are.
    pub fn sync_results(&self) -> io::Result<()> {
        self.sync_tail(&mut self.failure.lock())
    }

    /// Returns the reason for which nothing more is stored until a restart. It waits for a running sync.
    pub fn find_failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }

    fn sync_tail(&self, failure: &mut Option<String>) -> io::Result<()> {
        if let Some(reason) = failure {
            return Err(io::Error::other(reason.clone()));
        }
        let state = self.state.lock();
        let (tail, last_height) = (state.tail.clone(), state.last_height);
        drop(state);
        let Some(tail) = tail.filter(|tail| tail.durable_count < tail.slot_count) else { return Ok(()) };
        // A later sync can succeed without writing the pages on which this one failed.
        tail.segment.sync_data().inspect_err(|error| {
            *failure = Some(format!("a sync in {} has failed: {error}", self.directory.display()));
        })?;
        let mut state = self.state.lock();
        state.tail.iter_mut().for_each(|current| current.durable_count = tail.slot_count);
        state.durable_height = last_height;
        Ok(())
    }

    /// Deletes the results from `height` on, which belong to blocks that a recovery has abandoned.
    pub fn truncate_results(&self, height: u64) -> io::Result<()> {
        let mut failure = self.failure.lock();
        self.sync_tail(&mut failure)?;
        self.recover_tail(height).inspect_err(|error| {
            *failure = Some(format!("a truncation in {} has failed: {error}", self.directory.display()));
        })
    }

    /// Deletes the segments that have only results below `height`, except the newest one.
    pub fn prune_below(&self, height: u64) -> io::Result<()> {
        let _exclusion = self.failure.lock();
        let state = self.state.lock();
        let end_height = height.min(state.last_height);
        let first_heights = Vec::from_iter(state.segments.range(..=end_height).map(|(first, _)| *first));
        drop(state);
        first_heights
            .iter()
            .rev()
            .skip(1)
            .rev()
            .try_for_each(|&first_height| self.delete_segment(first_height))
    }
}
