//! A run of the message id index: an immutable file of (key, message index) pairs for a range of heights.
//!
//! Invariant: entries are sorted by key, and an entry is in the page that its key's magnitude selects or, if that
//! page is full, in a following one. Keys are uniform, so a lookup reads one page and needs no table in memory.
//! A full page always has a successor, so a truncated file is detected like any other damage.
//! Every page's checksum covers the three numbers in the file's name.
//! Descriptors: [`MAX_OPEN_RUNS`] and one more. Runs beside a gap or damage are never merged, so there can be many more runs.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    StorageError,
    disk::{self, Disk, PAGE_BYTES},
    error::IoContext,
};

/// A page holds a checksum (8 bytes), an entry count (8 bytes) and entries of 16 bytes.
const PAGE_CAPACITY: usize = PAGE_BYTES / 16 - 1;
/// Two standard deviations below the capacity.
const MEAN_PAGE_ENTRIES: u64 = 224;
const IO_BUFFER_PAGES: usize = 32;
const EXTENSION: &str = ".run";
/// The number of runs that keep their file open. Any other opens it for each read.
pub const MAX_OPEN_RUNS: usize = 47;

/// The salted hash of a message id, and the message's index.
pub type IdEntry = (u64, u64);

#[derive(Debug)]
pub enum RunError {
    Damaged,
    /// The file was deleted after a merge or by pruning, or is lost.
    Deleted,
    /// The file cannot be opened now, for example because the process has no free descriptor.
    Unavailable,
}

/// The descriptors of the runs of one index.
#[derive(Default)]
pub struct RunFiles {
    /// Each run with an open file has a clone. The lock is held while any other run reads.
    token: Mutex<Arc<()>>,
}

#[derive(Clone)]
pub struct RunShape {
    pub heights: Range<u64>,
    pub entry_count: u64,
}

impl RunShape {
    fn get_home_page_count(&self) -> u64 {
        self.entry_count.div_ceil(MEAN_PAGE_ENTRIES).max(1)
    }

    fn get_home_page(&self, key: u64) -> u64 {
        ((u128::from(key) * u128::from(self.get_home_page_count())) >> 64) as u64
    }

    fn get_page_address(&self, page_index: u64) -> u64 {
        let fields = [self.heights.start, self.heights.end, self.entry_count, page_index];
        xxh3_64(fields.map(u64::to_le_bytes).as_flattened())
    }
}

pub struct Run {
    disk: Arc<Disk>,
    path: PathBuf,
    files: Arc<RunFiles>,
    /// Set by the first read at which fewer than [`MAX_OPEN_RUNS`] others are open.
    open_file: OnceLock<(File, Arc<()>)>,
    pub shape: RunShape,
    pub file_bytes: u64,
}

impl Run {
    /// Returns `None` if `name` is not the name of a run.
    pub fn open(
        disk: &Arc<Disk>,
        files: &Arc<RunFiles>,
        directory: &Path,
        name: &str,
    ) -> Result<Option<Self>, StorageError> {
        let Some([first_height, end_height, entry_count]) = disk::parse_file_name(name, EXTENSION) else {
            return Ok(None);
        };
        Self::open_path(
            disk,
            files,
            directory.join(name),
            RunShape { heights: first_height..end_height, entry_count },
        )
        .map(Some)
    }

    fn open_path(
        disk: &Arc<Disk>,
        files: &Arc<RunFiles>,
        path: PathBuf,
        shape: RunShape,
    ) -> Result<Self, StorageError> {
        let file = File::open(&path).add_context("open", &path)?;
        let file_bytes = file.metadata().add_context("inspect", &path)?.len();
        let open_file = OnceLock::new();
        Ok(Self { disk: disk.clone(), path, files: files.clone(), open_file, shape, file_bytes })
    }

    fn read_pages(&self, pages: &mut [u8], offset: u64) -> Result<(), RunError> {
        let mut read_file = |file: &File| file.read_exact_at(pages, offset).map_err(|_| RunError::Damaged);
        if let Some((file, _)) = self.open_file.get() {
            return read_file(file);
        }
        let token = self.files.token.lock();
        let file = File::open(&self.path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => RunError::Deleted,
            _ => RunError::Unavailable,
        })?;
        read_file(&file)?;
        if Arc::strong_count(&token) <= MAX_OPEN_RUNS {
            _ = self.open_file.set((file, token.clone()));
        }
        Ok(())
    }

    pub fn delete_file(&self) {
        if let Err(error) = fs::remove_file(&self.path).add_context("delete", &self.path) {
            tracing::debug!(%error, "cannot delete a run of the message id index");
        }
    }

    /// Returns the entries of a verified page.
    fn decode_page<'a>(
        &self,
        page_index: u64,
        page: &'a [u8],
    ) -> Result<impl ExactSizeIterator<Item = IdEntry> + use<'a>, RunError> {
        let content =
            self.disk.verify_unit(self.shape.get_page_address(page_index), page).ok_or(RunError::Damaged)?;
        let (entry_count, words) = content.as_chunks::<8>().0.split_first().ok_or(RunError::Damaged)?;
        let entries = words.chunks_exact(2).take(u64::from_le_bytes(*entry_count) as usize);
        Ok(entries.map(|entry| (u64::from_le_bytes(entry[0]), u64::from_le_bytes(entry[1]))))
    }

    /// Returns `false` if the first page was not written for the shape in the file's name.
    pub fn is_shape_intact(&self) -> bool {
        matches!(self.find_key(0, &mut Vec::new()), Ok(()) | Err(RunError::Unavailable))
    }

    /// Appends the message index of each entry with `key` to `indexes`.
    pub fn find_key(&self, key: u64, indexes: &mut Vec<u64>) -> Result<(), RunError> {
        let mut page = [0; PAGE_BYTES];
        for page_index in self.shape.get_home_page(key).. {
            self.read_pages(&mut page, page_index * PAGE_BYTES as u64)?;
            let mut passed_count = 0;
            for entry in self.decode_page(page_index, &page)?.take_while(|entry| entry.0 <= key) {
                indexes.extend((entry.0 == key).then_some(entry.1));
                passed_count += 1;
            }
            if passed_count < PAGE_CAPACITY {
                break;
            }
        }
        Ok(())
    }
}

/// Reads the entries of a run in order.
pub struct RunCursor<'a> {
    run: &'a Run,
    next_page_index: u64,
    unread_count: u64,
    /// In descending order.
    entries: Vec<IdEntry>,
}

impl<'a> RunCursor<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self { run, next_page_index: 0, unread_count: run.shape.entry_count, entries: Vec::new() }
    }

    pub fn read_entry(&mut self) -> Result<Option<IdEntry>, RunError> {
        while self.entries.is_empty() && self.unread_count > 0 {
            let offset = self.next_page_index * PAGE_BYTES as u64;
            let remaining_bytes = self.run.file_bytes.saturating_sub(offset) as usize;
            let mut pages = vec![0; remaining_bytes.clamp(PAGE_BYTES, IO_BUFFER_PAGES * PAGE_BYTES)];
            self.run.read_pages(&mut pages, offset)?;
            for page in pages.chunks(PAGE_BYTES) {
                self.entries.extend(self.run.decode_page(self.next_page_index, page)?);
                self.next_page_index += 1;
            }
            self.unread_count = self.unread_count.saturating_sub(self.entries.len() as u64);
            self.entries.reverse();
        }
        Ok(self.entries.pop())
    }
}

/// Writes a run from entries in ascending order. Dropping an unfinished builder deletes its file.
pub struct RunBuilder {
    disk: Arc<Disk>,
    path: PathBuf,
    temporary_path: PathBuf,
    output: BufWriter<File>,
    shape: RunShape,
    page_index: u64,
    page: Vec<u8>,
}

impl RunBuilder {
    pub fn create(disk: &Arc<Disk>, directory: &Path, shape: RunShape) -> Result<Self, StorageError> {
        let RunShape { heights: Range { start, end }, entry_count } = shape;
        let path = directory.join(format!("{start:020}-{end}-{entry_count}{EXTENSION}"));
        let temporary_path = disk::get_temporary_path(&path);
        let file = disk::open_or_create(&temporary_path)?;
        let output = BufWriter::with_capacity(IO_BUFFER_PAGES * PAGE_BYTES, file);
        Ok(Self { disk: disk.clone(), path, temporary_path, output, shape, page_index: 0, page: vec![0; 16] })
    }

    pub fn add_entry(&mut self, (key, index): IdEntry) -> Result<(), StorageError> {
        while self.page_index < self.shape.get_home_page(key) {
            self.write_page()?;
        }
        self.page.extend_from_slice(&(u128::from(key) | u128::from(index) << 64).to_le_bytes());
        if self.page.len() == PAGE_BYTES {
            self.write_page()?;
        }
        Ok(())
    }

    fn write_page(&mut self) -> Result<(), StorageError> {
        let entry_count = self.page.len() as u64 / 16 - 1;
        self.page[8..16].copy_from_slice(&entry_count.to_le_bytes());
        self.page.resize(PAGE_BYTES, 0);
        self.disk.seal_unit(self.shape.get_page_address(self.page_index), &mut self.page);
        self.output.write_all(&self.page).add_context("write", &self.temporary_path)?;
        self.page.truncate(16);
        self.page_index += 1;
        Ok(())
    }

    /// Makes the content durable, for a run that would be slow to rebuild.
    pub fn sync_content(&mut self) -> Result<(), StorageError> {
        self.output.flush().add_context("write", &self.temporary_path)?;
        disk::sync_file(self.output.get_ref(), &self.temporary_path)
    }

    /// Writes the remaining pages. No entry may be added afterwards.
    pub fn write_last_pages(&mut self) -> Result<(), StorageError> {
        (self.page_index..self.shape.get_home_page_count().max(self.page_index + 1))
            .try_for_each(|_| self.write_page())
    }

    pub fn into_run(mut self, files: &Arc<RunFiles>) -> Result<Run, StorageError> {
        self.output.flush().add_context("write", &self.temporary_path)?;
        fs::rename(&self.temporary_path, &self.path).add_context("create", &self.path)?;
        Run::open_path(&self.disk, files, self.path.clone(), self.shape.clone())
    }
}

impl Drop for RunBuilder {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.temporary_path);
    }
}
