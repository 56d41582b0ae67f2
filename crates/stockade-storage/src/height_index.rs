//! The height index: one sparse file with a checksummed 32-byte entry at offset `32 * height`.
//!
//! Invariant: the index is derived data. It is synced before each new segment; recovery rewrites the entries of
//! the newest segment, and a read rebuilds an invalid entry from the segment of its height.
//! Memory: none, except for the rebuilt entries of a read-only copy, at most one per stored block.

use std::{collections::BTreeMap, fs::File, path::PathBuf, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use stockade_types::{FinalBlock, encode};

use crate::{
    StorageError,
    disk::{self, Disk},
    error::IoContext,
    gaps::Gaps,
    record::Location,
};

pub const ENTRY_BYTES: u64 = 32;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct HeightEntry {
    pub location: Location,
    pub first_index: u64,
    pub message_count: u32,
}

impl HeightEntry {
    pub fn new(block: &FinalBlock, location: Location) -> Self {
        Self { location, first_index: block.summary.first_index, message_count: block.summary.message_count }
    }

    pub fn get_end_index(&self) -> u64 {
        self.first_index + u64::from(self.message_count)
    }
}

pub struct HeightIndex {
    disk: Arc<Disk>,
    path: PathBuf,
    file: File,
    /// Held while writing. A read that overlaps a write may see a mixed entry, and then repeats under this lock.
    write_lock: Mutex<()>,
    /// Replaces the writes to a read-only file. Keyed by height.
    rebuilt_entries: Mutex<BTreeMap<u64, HeightEntry>>,
}

impl HeightIndex {
    pub fn open(disk: Arc<Disk>) -> Result<Self, StorageError> {
        let path = disk.directory.join("heights");
        let file = if disk.is_read_only {
            File::open(&path).add_context("open", &path)?
        } else {
            disk::open_or_create(&path)?
        };
        if !disk.is_read_only {
            disk::reload_file(&file, &path)?;
        }
        Ok(Self { file, disk, path, write_lock: Mutex::new(()), rebuilt_entries: Mutex::default() })
    }

    pub fn read_entry(&self, height: u64) -> Option<HeightEntry> {
        self.read_unlocked(height).or_else(|| {
            let _guard = self.write_lock.lock();
            self.read_unlocked(height)
        })
    }

    /// Returns the consecutive entries at both ends of each gap for which `is_selected` holds, below `end_height`.
    pub fn read_entries_at_gap_ends(
        &self,
        gaps: &Gaps,
        end_height: u64,
        is_selected: impl Fn(&HeightEntry) -> bool,
    ) -> Vec<(u64, HeightEntry)> {
        let read_entry = |height| Some((height, self.read_entry(height).filter(&is_selected)?));
        let ranges = gaps.iter_gaps().map(|(first_height, next)| first_height..next.height.min(end_height));
        ranges
            .flat_map(|heights| {
                heights.clone().map_while(&read_entry).chain(heights.rev().map_while(&read_entry))
            })
            .collect()
    }

    fn read_unlocked(&self, height: u64) -> Option<HeightEntry> {
        if self.disk.is_read_only
            && let Some(&entry) = self.rebuilt_entries.lock().get(&height)
        {
            return Some(entry);
        }
        let mut unit = [0; ENTRY_BYTES as usize];
        let result = disk::read_exact(&self.file, &self.path, &mut unit, height.checked_mul(ENTRY_BYTES)?);
        self.disk.record_read(result)?.then_some(())?;
        borsh::from_slice(self.disk.verify_unit(height, &unit)?).ok()
    }

    pub fn write_entry(&self, height: u64, entry: HeightEntry) -> Result<(), StorageError> {
        let _guard = self.write_lock.lock();
        self.write_unlocked(height, entry)
    }

    /// Writes `entry` unless the stored entry is valid and `should_replace` rejects it.
    pub fn restore_entry(
        &self,
        height: u64,
        entry: HeightEntry,
        should_replace: impl FnOnce(HeightEntry) -> bool,
    ) -> Result<(), StorageError> {
        let _guard = self.write_lock.lock();
        if self.read_unlocked(height).is_none_or(should_replace) {
            self.write_unlocked(height, entry)
        } else {
            Ok(())
        }
    }

    fn write_unlocked(&self, height: u64, entry: HeightEntry) -> Result<(), StorageError> {
        if self.disk.is_read_only {
            self.rebuilt_entries.lock().insert(height, entry);
            return Ok(());
        }
        let mut unit = encode(&(0u64, entry));
        self.disk.seal_unit(height, &mut unit);
        self.disk.write_file(&self.file, &self.path, &unit, height * ENTRY_BYTES)
    }

    pub fn sync_entries(&self) -> Result<(), StorageError> {
        disk::sync_file(&self.file, &self.path)
    }

    /// Frees the space of the entries below `height`, if the file system supports holes.
    pub fn discard_entries_below(&self, height: u64) {
        disk::discard_prefix(&self.file, height * ENTRY_BYTES);
    }
}
