//! The results that did not come from the own service in order: those fetched from peers, and those of a backup.
//!
//! Invariant: an entry is written only after its body is durable, so a power loss leaves no entry without results.
//! Rationale: a file covers fixed heights, and an entry's slot follows from its height. Entries can thus be added in any
//! order, while the segments of the own service stay append-only.
//! Memory: the index ranges of each file.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::RangeInclusive,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use stockade_types::{HeightRanges, get_window_start};

use crate::{
    entry::Entry,
    files::{self, FileKind},
    segment::{FIRST_BODY_OFFSET, SLOT_COUNT, Segment, StoredBlock},
};

/// The heights of one file. Its other slots hold the list of its indexes.
const SPAN_BLOCKS: u32 = SLOT_COUNT / 4;

/// An entry whose body is durable, and which nobody can find yet.
pub(crate) struct StagedBlock(StoredBlock);

impl StagedBlock {
    pub fn get_entry(&self) -> &Entry {
        &self.0.entry
    }
}

struct FileState {
    size_bytes: u64,
    indexes: HeightRanges,
}

/// Any thread may read. One thread at a time inserts or prunes.
pub(crate) struct InsertedSegments {
    directory: PathBuf,
    /// By first height. Never held during I/O.
    files: Mutex<BTreeMap<u64, FileState>>,
}

fn get_span_start(height: u64) -> u64 {
    get_window_start(SPAN_BLOCKS.into(), height)
}

fn list_indexes(segment: &Segment) -> HeightRanges {
    let entries = segment.read_entries(0..SPAN_BLOCKS);
    entries.iter().map(Entry::get_indexes).collect()
}

impl InsertedSegments {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let segments = Self { directory: directory.to_owned(), files: Mutex::default() };
        for first_height in files::list_heights(directory, FileKind::Inserted)? {
            let segment = match Segment::open(directory, FileKind::Inserted, first_height, false) {
                // A running replica has just pruned it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result?,
            };
            let indexes = segment.read_value(SPAN_BLOCKS).unwrap_or_else(|| list_indexes(&segment));
            segments.record_file(&segment, indexes)?;
        }
        Ok(segments)
    }

    fn record_file(&self, segment: &Segment, indexes: HeightRanges) -> io::Result<()> {
        let size_bytes = segment.file.metadata()?.blocks() * 512;
        self.files.lock().insert(segment.first_height, FileState { size_bytes, indexes });
        Ok(())
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.files.lock().values().map(|file| file.size_bytes).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.files.lock().is_empty()
    }

    pub fn list_indexes(&self) -> HeightRanges {
        self.files.lock().values().flat_map(|file| file.indexes.iter_ranges()).collect()
    }

    /// Returns the heights of the files, which include those of all entries.
    pub fn list_spans(&self) -> Vec<RangeInclusive<u64>> {
        self.files.lock().keys().map(|&first| first..=first + u64::from(SPAN_BLOCKS) - 1).collect()
    }

    /// Returns the intact entries at `heights`, in ascending order.
    pub fn list_blocks(
        &self,
        heights: RangeInclusive<u64>,
        is_writable: bool,
    ) -> io::Result<Vec<StoredBlock>> {
        let (first_height, last_height) = heights.into_inner();
        let (first_span, mut blocks) = (get_span_start(first_height), Vec::new());
        let files = self.files.lock();
        let spans = files.range(first_span..).map(|(&first, _)| first);
        let spans = Vec::from_iter(spans.take_while(|&first| first <= last_height));
        drop(files);
        for span_start in spans {
            let segment = match Segment::open(&self.directory, FileKind::Inserted, span_start, is_writable) {
                // It has just been pruned.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => Arc::new(result?),
            };
            let get_slot = |height: u64| height.saturating_sub(span_start).min(SPAN_BLOCKS.into()) as u32;
            let entries =
                segment.read_entries(get_slot(first_height)..get_slot(last_height.saturating_add(1)));
            blocks.extend(entries.into_iter().map(|entry| StoredBlock { segment: segment.clone(), entry }));
        }
        Ok(blocks)
    }

    /// Returns the indexes that the file from `first_height` listed at [`Self::open`], and that its intact `blocks` lack.
    pub fn list_lost_indexes(&self, first_height: u64, blocks: &[StoredBlock]) -> io::Result<HeightRanges> {
        let mut indexes =
            self.files.lock().get(&first_height).map(|file| file.indexes.clone()).unwrap_or_default();
        blocks.iter().for_each(|block| indexes.remove_range(block.entry.get_indexes()));
        let has_damaged_slot = match Segment::open(&self.directory, FileKind::Inserted, first_height, false) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            result => result?.has_damaged_slot(0..SPAN_BLOCKS),
        };
        // Pruning erases the lowest entries before it updates the list.
        if !has_damaged_slot {
            indexes.remove_range(0..=blocks.first().map_or(u64::MAX, |block| block.entry.get_first_index()));
        }
        Ok(indexes)
    }

    /// Writes and syncs the bodies of `blocks`, which are in ascending order. Each function gets a file and an offset.
    pub fn stage_blocks<W: FnOnce(&File, u64) -> io::Result<()>>(
        &self,
        blocks: Vec<(Entry, W)>,
    ) -> io::Result<Vec<StagedBlock>> {
        let mut staged: Vec<StagedBlock> = Vec::new();
        for (entry, write_body) in blocks {
            let span_start = get_span_start(entry.get_height());
            let (segment, body_offset) = match staged.last() {
                Some(StagedBlock(last)) if last.segment.first_height == span_start => {
                    (last.segment.clone(), last.entry.get_body_end())
                }
                _ => {
                    let segment = self.open_or_create_file(span_start)?;
                    let end_offset = segment.file.metadata()?.len().max(FIRST_BODY_OFFSET);
                    (Arc::new(segment), end_offset)
                }
            };
            write_body(&segment.file, body_offset)?;
            staged.push(StagedBlock(StoredBlock { segment, entry: Entry { body_offset, ..entry } }));
        }
        group_by_file(&staged).try_for_each(|(segment, _)| segment.sync_data())?;
        Ok(staged)
    }

    fn open_or_create_file(&self, first_height: u64) -> io::Result<Segment> {
        if self.files.lock().contains_key(&first_height) {
            return Segment::open(&self.directory, FileKind::Inserted, first_height, true);
        }
        let segment = Segment::create(&self.directory, FileKind::Inserted, first_height)?;
        self.record_file(&segment, HeightRanges::default()).map(|()| segment)
    }

    /// Durably writes the entries, each in place of any earlier one at its height.
    pub fn commit_blocks(&self, staged: &[StagedBlock]) -> io::Result<()> {
        for (segment, blocks) in group_by_file(staged) {
            for entry in blocks.iter().map(StagedBlock::get_entry) {
                segment.write_entry((entry.get_height() - segment.first_height) as u32, entry)?;
            }
            self.finish_change(segment)?;
        }
        Ok(())
    }

    fn finish_change(&self, segment: &Segment) -> io::Result<()> {
        let indexes = list_indexes(segment);
        segment.write_value(SPAN_BLOCKS, &indexes)?;
        segment.sync_data()?;
        self.record_file(segment, indexes)
    }

    /// Frees the results below `height`.
    pub fn prune_below(&self, height: u64) -> io::Result<()> {
        let span_start = get_span_start(height);
        let first_heights = Vec::from_iter(self.files.lock().range(..span_start).map(|(&first, _)| first));
        for first_height in first_heights {
            files::delete_file(&files::get_path(&self.directory, FileKind::Inserted, first_height))?;
            self.files.lock().remove(&first_height);
        }
        // A file can be large beside `max_disk_bytes`, and a full group takes long to pass its last height.
        let blocks = self.list_blocks(span_start..=height.saturating_sub(1), true)?;
        for StoredBlock { segment, entry } in &blocks {
            segment.erase_entry((entry.get_height() - span_start) as u32, entry)?;
        }
        blocks.first().map_or(Ok(()), |block| self.finish_change(&block.segment))
    }
}

fn group_by_file(staged: &[StagedBlock]) -> impl Iterator<Item = (&Segment, &[StagedBlock])> {
    let files = staged.chunk_by(|left, right| left.0.segment.first_height == right.0.segment.first_height);
    files.map(|blocks| (&*blocks[0].0.segment, blocks))
}
