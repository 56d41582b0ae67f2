//! One open segment file: [`SLOT_COUNT`] slots for entries in ascending order of height, followed by their bodies.
//!
//! Invariant: damage costs only the entries and results whose bytes it hits.
//! Memory: the slots while they are counted, and otherwise [`MAX_ROWS_PER_READ`] rows and [`VISITED_BYTES_PER_READ`].

use std::{
    cell::Cell,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use stockade_types::{Digest, MAX_RESULT_BYTES, MerkleTree, compute_result_leaf};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    entry::{Entry, ROW_BYTES, SLOT_BYTES, compute_row_checksum},
    files::{self, FileKind, RECORD_PREFIX_BYTES},
};

pub const SLOT_COUNT: u32 = if cfg!(test) { 16 } else { 8_192 };
/// The file is sparse below this offset.
pub const FIRST_BODY_OFFSET: u64 = SLOT_COUNT as u64 * SLOT_BYTES as u64;
const MAX_ROWS_PER_READ: u32 = if cfg!(test) { 2 } else { 1 << 12 };
const VISITED_BYTES_PER_READ: usize = 1 << 20;

thread_local! {
    static FAILED_SLOT_READ_COUNT: Cell<u64> = Cell::default();
}

/// Fails if `read` could not read a slot. Other callers take such a slot for a damaged one, so that it gets repaired.
pub fn require_readable_slots<T>(read: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let failure_count = FAILED_SLOT_READ_COUNT.get();
    let value = read()?;
    let is_complete = FAILED_SLOT_READ_COUNT.get() == failure_count;
    is_complete.then_some(value).ok_or_else(|| io::Error::other("a slot of a result segment is unreadable"))
}

pub struct Segment {
    pub first_height: u64,
    pub file: File,
    kind: FileKind,
    path: PathBuf,
}

/// An entry, and the segment that has its body.
#[derive(Clone)]
pub struct StoredBlock {
    pub segment: Arc<Segment>,
    pub entry: Entry,
}

fn get_slot_offset(slot: u32) -> u64 {
    u64::from(slot) * SLOT_BYTES as u64
}

fn is_unwritten(slot: &[u8]) -> bool {
    slot == [0; SLOT_BYTES]
}

impl Segment {
    pub fn create(directory: &Path, kind: FileKind, first_height: u64) -> io::Result<Self> {
        let path = files::get_path(directory, kind, first_height);
        Ok(Self { first_height, file: files::create_file(directory, &path)?, kind, path })
    }

    pub fn open(directory: &Path, kind: FileKind, first_height: u64, is_writable: bool) -> io::Result<Self> {
        let path = files::get_path(directory, kind, first_height);
        let file = File::options().read(true).write(is_writable).open(&path);
        Ok(Self { first_height, file: file.map_err(|error| files::add_path(&error, &path))?, kind, path })
    }

    pub fn is_inserted(&self) -> bool {
        self.kind == FileKind::Inserted
    }

    pub fn sync_data(&self) -> io::Result<()> {
        files::sync_file(&self.file, &self.path)
    }

    /// A failed sync can leave pages in the cache that never reach the disk.
    pub fn evict_pages(&self) -> io::Result<()> {
        Ok(fadvise(&self.file, 0, None, Advice::DontNeed)?)
    }

    fn get_address(&self, slot: u32) -> u64 {
        self.first_height.wrapping_mul(SLOT_COUNT.into()).wrapping_add(slot.into())
    }

    /// Slots beyond the end of the file are unwritten, and unreadable ones are damaged.
    fn read_slots(&self, slots: Range<u32>) -> Vec<u8> {
        let mut content = vec![0; slots.len() * SLOT_BYTES];
        if self.file.read_exact_at(&mut content, get_slot_offset(slots.start)).is_err() {
            for (slot, bytes) in slots.zip(content.chunks_mut(SLOT_BYTES)) {
                if self.file.read_at(bytes, get_slot_offset(slot)).is_err() {
                    FAILED_SLOT_READ_COUNT.with(|count| count.set(count.get() + 1));
                    bytes.fill(0xFF);
                }
            }
        }
        content
    }

    /// Returns `None` if the slot is unwritten or damaged.
    pub fn read_entry(&self, slot: u32) -> Option<Entry> {
        Entry::decode_slot(&self.read_slots(slot..slot + 1), self.get_address(slot))
    }

    /// Returns the intact entries of `slots`.
    pub fn read_entries(&self, slots: Range<u32>) -> Vec<Entry> {
        let content = self.read_slots(slots.clone());
        let written = slots.zip(content.chunks(SLOT_BYTES)).filter(|(_, bytes)| !is_unwritten(bytes));
        written.filter_map(|(slot, bytes)| Entry::decode_slot(bytes, self.get_address(slot))).collect()
    }

    /// Returns the entry of each slot up to the last written one, or `None` if it is not intact.
    pub fn read_written_slots(&self) -> Vec<Option<Entry>> {
        let content = self.read_slots(0..self.count_written_slots());
        let slots = (0..).zip(content.chunks(SLOT_BYTES));
        slots.map(|(slot, bytes)| Entry::decode_slot(bytes, self.get_address(slot))).collect()
    }

    /// Returns whether one of `slots` is written and not intact.
    pub fn has_damaged_slot(&self, slots: Range<u32>) -> bool {
        let content = self.read_slots(slots.clone());
        (slots.zip(content.chunks(SLOT_BYTES))).any(|(slot, bytes)| {
            !is_unwritten(bytes) && Entry::decode_slot(bytes, self.get_address(slot)).is_none()
        })
    }

    /// Writes `value` in place of the slots from `first_slot` on, which must have space for it.
    pub fn write_value(&self, first_slot: u32, value: &impl BorshSerialize) -> io::Result<()> {
        self.file.write_all_at(&files::encode_record(value, self.first_height), get_slot_offset(first_slot))
    }

    /// Returns what [`Self::write_value`] wrote, unless it is damaged.
    pub fn read_value<T: BorshDeserialize>(&self, first_slot: u32) -> Option<T> {
        let size_bytes = u32::from_le_bytes(*self.read_slots(first_slot..first_slot + 1).first_chunk()?);
        let slot_count = (size_bytes as usize + RECORD_PREFIX_BYTES).div_ceil(SLOT_BYTES) as u32;
        let content = self.read_slots(first_slot..SLOT_COUNT.min(first_slot + slot_count));
        files::decode_record(&content, self.first_height).map(|(value, _)| value)
    }

    /// Makes `slot` unwritten, and frees the body of its `entry` if the file system can.
    pub fn erase_entry(&self, slot: u32, entry: &Entry) -> io::Result<()> {
        self.file.write_all_at(&[0; SLOT_BYTES], get_slot_offset(slot))?;
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&self.file, flags, entry.body_offset, entry.get_body_bytes()).ok();
        Ok(())
    }

    /// Returns the number of slots up to the last written one.
    pub fn count_written_slots(&self) -> u32 {
        let content = self.read_slots(0..SLOT_COUNT);
        content.chunks(SLOT_BYTES).rposition(|slot| !is_unwritten(slot)).map_or(0, |slot| slot as u32 + 1)
    }

    /// Returns the number of slots before the first one that a power loss left unwritten. An entry's `durable_count`
    /// tells those from slots that damage has zeroed.
    pub fn count_complete_slots(&self) -> u32 {
        let content = self.read_slots(0..SLOT_COUNT);
        let slots = || (0..SLOT_COUNT).zip(content.chunks(SLOT_BYTES));
        let entries = (slots().filter(|(_, bytes)| !is_unwritten(bytes)))
            .filter_map(|(slot, bytes)| Entry::decode_slot(bytes, self.get_address(slot)));
        let durable_count = entries.map(|entry| entry.durable_count).max().unwrap_or(0);
        let mut unwritten = slots().filter(|&(slot, bytes)| slot >= durable_count && is_unwritten(bytes));
        unwritten.next().map_or(SLOT_COUNT, |(slot, _)| slot)
    }

    pub fn write_entry(&self, slot: u32, entry: &Entry) -> io::Result<()> {
        self.file.write_all_at(&entry.encode_slot(self.get_address(slot)), get_slot_offset(slot))
    }

    /// Makes the slots from `first_slot` unwritten, and the file durable.
    pub fn clear_slots(&self, first_slot: u32) -> io::Result<()> {
        let zeros = vec![0; self.count_written_slots().saturating_sub(first_slot) as usize * SLOT_BYTES];
        self.file.write_all_at(&zeros, get_slot_offset(first_slot))?;
        self.sync_data()
    }

    /// Returns the first of `slots` that has an intact entry.
    pub fn find_intact_entry(&self, mut slots: impl Iterator<Item = u32>) -> Option<(u32, Entry)> {
        slots.find_map(|slot| Some((slot, self.read_entry(slot)?)))
    }

    /// Returns the slot that follows the last intact entry below `height`, among the first `slot_count`.
    pub fn find_partition(&self, slot_count: u32, height: u64) -> u32 {
        let (mut low, mut high) = (0, slot_count);
        while low < high {
            let middle = low.midpoint(high);
            match self.find_intact_entry(middle..high) {
                Some((slot, entry)) if entry.get_height() < height => low = slot + 1,
                _ => high = middle,
            }
        }
        low
    }

    /// Returns `None` unless all bytes are readable.
    fn read_body_range(&self, entry: &Entry, offsets: Range<u64>) -> Option<Vec<u8>> {
        let mut bytes = vec![0; offsets.end.checked_sub(offsets.start)? as usize];
        self.file.read_exact_at(&mut bytes, entry.body_offset.checked_add(offsets.start)?).ok()?;
        Some(bytes)
    }

    /// Returns the byte range and the checksum of each result at `positions`.
    fn read_rows(&self, entry: &Entry, positions: Range<u32>) -> Option<Vec<(Range<u64>, u64)>> {
        let get_offset = |position: u32| entry.content_bytes.checked_add(u64::from(position) * ROW_BYTES);
        let first_position = positions.start.saturating_sub(1);
        let bytes = self.read_body_range(entry, get_offset(first_position)?..get_offset(positions.end)?)?;
        let words: Vec<u64> = bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).collect();
        let mut start_offset = 0;
        let rows = words.as_chunks().0.iter().map(|&[end_offset, checksum]| {
            (std::mem::replace(&mut start_offset, end_offset)..end_offset, checksum)
        });
        let rows: Vec<_> = rows.skip((positions.start - first_position) as usize).collect();
        let is_plausible = |offsets: &Range<u64>| {
            offsets.end.checked_sub(offsets.start).is_some_and(|size| size <= MAX_RESULT_BYTES as u64 + 1)
        };
        rows.iter().all(|(offsets, _)| is_plausible(offsets)).then_some(rows)
    }
}

impl StoredBlock {
    /// Returns the results from the first of `positions`, until they and their rows reach `max_bytes`, and at most
    /// [`MAX_ROWS_PER_READ`]. Returns `None` if one of those is damaged.
    fn read_chunk(&self, positions: Range<u32>, max_bytes: usize) -> Option<Vec<Vec<u8>>> {
        let Self { segment, entry } = self;
        let end_position = positions.end.min(positions.start.saturating_add(MAX_ROWS_PER_READ));
        let mut rows = segment.read_rows(entry, positions.start..end_position)?;
        let start_offset = rows.first()?.0.start;
        let is_full = |(row_count, (offsets, _)): (u64, &(Range<u64>, u64))| {
            offsets.end - start_offset + row_count * ROW_BYTES >= max_bytes as u64
        };
        rows.truncate((1..).zip(&rows).position(is_full).map_or(usize::MAX, |last| last + 1));
        let content = segment.read_body_range(entry, start_offset..rows.last()?.0.end)?;
        let read_result = |(position, (offsets, checksum)): (u32, (Range<u64>, u64))| {
            let result =
                &content[(offsets.start - start_offset) as usize..(offsets.end - start_offset) as usize];
            (compute_row_checksum(entry.root, position, xxh3_64(result)) == checksum).then(|| result.to_vec())
        };
        positions.zip(rows).map(read_result).collect()
    }

    /// Returns the results at `positions`, up to the one with which they and their rows reach `max_bytes`. Returns `None` if
    /// one of those is damaged.
    pub fn read_results(&self, mut positions: Range<u32>, max_bytes: usize) -> Option<Vec<Vec<u8>>> {
        let (mut results, mut size_bytes) = (Vec::new(), 0);
        while !positions.is_empty() && (results.is_empty() || size_bytes < max_bytes) {
            let chunk = self.read_chunk(positions.clone(), max_bytes - size_bytes)?;
            positions.start += chunk.len() as u32;
            size_bytes += count_charged_bytes(&chunk);
            results.extend(chunk);
        }
        Some(results)
    }

    /// Passes each result to `visit_result`. Returns `None` at the first damaged one.
    fn visit_results(&self, mut visit_result: impl FnMut(&[u8])) -> Option<()> {
        let mut positions = 0..self.entry.result_count;
        while !positions.is_empty() {
            let chunk = self.read_chunk(positions.clone(), VISITED_BYTES_PER_READ)?;
            positions.start += chunk.len() as u32;
            chunk.iter().for_each(|result| visit_result(result));
        }
        Some(())
    }

    /// Returns the tree of the results' leaves, unless they are damaged or not one per message.
    pub fn build_tree(&self, first_index: u64, message_ids: &[Digest]) -> Option<MerkleTree> {
        let (mut messages, mut leaves) = ((first_index..).zip(message_ids), Vec::new());
        (self.entry.result_count as usize == message_ids.len()).then_some(())?;
        self.visit_results(|result| {
            leaves.extend(messages.next().map(|(index, &id)| compute_result_leaf(index, id, result)))
        })?;
        Some(MerkleTree::from_leaves(leaves))
    }

    pub fn has_intact_body(&self) -> bool {
        let mut content_bytes = 0;
        self.visit_results(|result| content_bytes += result.len() as u64).is_some()
            && content_bytes == self.entry.content_bytes
    }
}

/// Returns the size of `results` with their rows.
pub fn count_charged_bytes(results: &[Vec<u8>]) -> usize {
    results.iter().map(|result| result.len() + ROW_BYTES as usize).sum()
}
