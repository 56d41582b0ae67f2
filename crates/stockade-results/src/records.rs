//! Files of small checksummed records, each file for one span of heights.
//!
//! Invariants:
//! - A record's heights lie in one file. Damage or a torn write costs only the records whose bytes it hits.
//! - A read tells a complete file from a damaged one, and fails if it learns nothing about the content.
//!
//! Memory: the records of [`MAX_CACHED_FILES`] files, and 16 bytes per file.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::{self, File},
    io::{self, Write},
    ops::RangeInclusive,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use stockade_types::get_window_start;

use crate::{
    RESULT_DIRECTORY,
    files::{self, FileKind},
};

pub(crate) const MAX_CACHED_FILES: usize = 4;
/// Linux's `EIO`, `EBADMSG` and `EUCLEAN`: the device or the file system has damaged the file.
const DAMAGE_ERROR_NUMBERS: [i32; 3] = [5, 74, 117];
/// The unit in which a device loses data.
const PAGE_BYTES: usize = 4 << 10;
/// Above the size of any record. It bounds the work per byte of the search for a record after damage.
const MAX_RECORD_BYTES: usize = 64 << 10;

pub(crate) trait Record: BorshSerialize + BorshDeserialize + Eq {
    const FILE_KIND: FileKind;
    /// The heights of one file.
    const SPAN_BLOCKS: u64;

    /// Returns `None` if the record has no block.
    fn find_heights(&self) -> Option<RangeInclusive<u64>>;

    /// Returns whether this record makes `other` unnecessary.
    fn supersedes(&self, other: &Self) -> bool;
}

/// The intact records of a file, or some of them.
pub(crate) struct IntactRecords<T> {
    pub records: Vec<Arc<T>>,
    /// Whether the file has lost records, at unknown heights. A last record that is still being written is no damage.
    pub is_damaged: bool,
}

struct FileContent<T> {
    records: Vec<Arc<T>>,
    /// Up to the end of the last intact record.
    size_bytes: u64,
    is_damaged: bool,
}

impl<T: Record> FileContent<T> {
    fn decode_bytes(bytes: &[u8], key: u64) -> Self {
        let (mut content, mut offset) = (Self { records: Vec::new(), size_bytes: 0, is_damaged: false }, 0);
        while offset < bytes.len() {
            let candidate = &bytes[offset..bytes.len().min(offset + MAX_RECORD_BYTES)];
            match files::decode_record::<T>(candidate, key)
                .filter(|(record, _)| record.find_heights().is_some())
            {
                Some((record, size_bytes)) => {
                    content.is_damaged |= offset as u64 > content.size_bytes;
                    content.records.push(record.into());
                    offset += size_bytes;
                    content.size_bytes = offset as u64;
                }
                None => offset += 1,
            }
        }
        content.is_damaged |= !files::is_partial_record(&bytes[content.size_bytes as usize..], key);
        content
    }
}

fn is_damage_error(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|number| DAMAGE_ERROR_NUMBERS.contains(&number))
}

/// Returns the bytes of the file at `path`, with zeros for its unreadable pages.
fn read_pages(path: &Path) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    for (offset, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
        match file.read_exact_at(page, offset) {
            Err(error) if is_damage_error(&error) => page.fill(0),
            outcome => outcome?,
        }
    }
    Ok(bytes)
}

/// Any thread may read. One thread at a time adds or prunes.
pub(crate) struct RecordStore<T> {
    directory: PathBuf,
    /// By first height.
    file_sizes: Mutex<BTreeMap<u64, u64>>,
    /// The most recently used last. It is held while a file is read, so that no stale content enters it.
    cache: Mutex<VecDeque<(u64, Arc<FileContent<T>>)>>,
}

impl<T: Record> RecordStore<T> {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let read_size = |first_height| {
            let metadata = fs::metadata(files::get_path(directory, T::FILE_KIND, first_height));
            (first_height, metadata.map_or(0, |metadata| metadata.len()))
        };
        let first_heights = files::list_heights(directory, T::FILE_KIND)?;
        let file_sizes = Mutex::new(first_heights.into_iter().map(read_size).collect());
        Ok(Self { directory: directory.to_owned(), file_sizes, cache: Mutex::default() })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.file_sizes.lock().values().sum()
    }

    pub fn is_empty(&self) -> bool {
        self.file_sizes.lock().is_empty()
    }

    /// Returns the heights of the files.
    pub fn list_spans(&self) -> Vec<RangeInclusive<u64>> {
        self.list_spans_below(u64::MAX)
    }

    /// Returns the heights of the files that have only blocks below `height`.
    pub fn list_spans_below(&self, height: u64) -> Vec<RangeInclusive<u64>> {
        let file_sizes = self.file_sizes.lock();
        let files = file_sizes.range(..get_window_start(T::SPAN_BLOCKS, height));
        files.map(|(&first, _)| first..=first + T::SPAN_BLOCKS - 1).collect()
    }

    fn get_path(&self, first_height: u64) -> PathBuf {
        files::get_path(&self.directory, T::FILE_KIND, first_height)
    }

    /// The next added record replaces what [`DAMAGE_ERROR_NUMBERS`] have made unreadable in two attempts. Other errors,
    /// such as a lack of file descriptors, say nothing about the content.
    fn read_file(&self, first_height: u64) -> io::Result<FileContent<T>> {
        let path = self.get_path(first_height);
        let outcome = match fs::read(&path) {
            Err(error) if is_damage_error(&error) => read_pages(&path),
            outcome => outcome,
        };
        let bytes = match outcome {
            // It has just been pruned.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(FileContent::decode_bytes(&[], first_height));
            }
            Err(error) if is_damage_error(&error) => Vec::new(),
            outcome => outcome.map_err(|error| files::add_path(&error, &path))?,
        };
        let content = FileContent::decode_bytes(&bytes, first_height);
        // A file is created with its first record.
        Ok(FileContent { is_damaged: content.is_damaged || content.records.is_empty(), ..content })
    }

    fn load_file(&self, first_height: u64) -> io::Result<Arc<FileContent<T>>> {
        if !self.file_sizes.lock().contains_key(&first_height) {
            return Ok(FileContent::decode_bytes(&[], first_height).into());
        }
        let mut cache = self.cache.lock();
        let position = cache.iter().position(|(height, _)| *height == first_height);
        let content = match position.and_then(|position| cache.remove(position)) {
            Some((_, content)) => content,
            None => self.read_file(first_height)?.into(),
        };
        if cache.len() == MAX_CACHED_FILES {
            cache.pop_front();
        }
        cache.push_back((first_height, content.clone()));
        Ok(content)
    }

    /// Returns the intact records that overlap `heights`, in the file of the first of those.
    pub fn read_records(&self, heights: &RangeInclusive<u64>) -> io::Result<IntactRecords<T>> {
        let content = self.load_file(get_window_start(T::SPAN_BLOCKS, *heights.start()))?;
        let overlaps = |record: &&Arc<T>| {
            (record.find_heights())
                .is_some_and(|covered| covered.start() <= heights.end() && heights.start() <= covered.end())
        };
        let records = content.records.iter().filter(overlaps).cloned().collect();
        Ok(IntactRecords { records, is_damaged: content.is_damaged })
    }

    /// Like [`Self::read_records`], for a caller that draws no conclusion from a missing record.
    pub fn list_records(&self, heights: &RangeInclusive<u64>) -> io::Result<Vec<Arc<T>>> {
        Ok(self.read_records(heights)?.records)
    }

    /// Returns the damaged files, relative to the data directory.
    pub fn list_damaged_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for heights in self.list_spans() {
            let path = files::get_path(Path::new(RESULT_DIRECTORY), T::FILE_KIND, *heights.start());
            names.extend(self.load_file(*heights.start())?.is_damaged.then(|| path.display().to_string()));
        }
        Ok(names)
    }

    /// Durably adds those of `added` that are not superseded, and deletes the records that they supersede. They belong to
    /// one file.
    pub fn add_records(&self, added: &[Arc<T>]) -> io::Result<()> {
        let Some(heights) = added.first().and_then(|first| first.find_heights()) else { return Ok(()) };
        let first_height = get_window_start(T::SPAN_BLOCKS, *heights.start());
        let previous = self.load_file(first_height)?;
        let mut records = previous.records.clone();
        for record in added {
            if !records.iter().any(|stored| stored.supersedes(record)) {
                records.retain(|stored| !record.supersedes(stored));
                records.push(record.clone());
            }
        }
        self.write_records(first_height, &previous, records)
    }

    /// Durably deletes the records of the file from `first_height` that `is_kept` rejects, and the file if none remains.
    pub fn retain_records(&self, first_height: u64, is_kept: impl Fn(&T) -> bool) -> io::Result<()> {
        let previous = self.load_file(first_height)?;
        match Vec::from_iter(previous.records.iter().filter(|record| is_kept(record)).cloned()) {
            records if records.is_empty() => self.delete_file(first_height),
            records => self.write_records(first_height, &previous, records),
        }
    }

    fn write_records(
        &self,
        first_height: u64,
        previous: &FileContent<T>,
        records: Vec<Arc<T>>,
    ) -> io::Result<()> {
        let path = self.get_path(first_height);
        let encode_records = |records: &[Arc<T>]| {
            Vec::from_iter(records.iter().flat_map(|record| files::encode_record(record, first_height)))
        };
        let size_bytes = match records.strip_prefix(&previous.records[..]) {
            Some([]) => return Ok(()),
            Some(appended) if previous.size_bytes > 0 && !previous.is_damaged => {
                let (file, bytes) = (File::options().write(true).open(&path)?, encode_records(appended));
                file.set_len(previous.size_bytes)?;
                file.write_all_at(&bytes, previous.size_bytes)?;
                file.sync_data()?;
                previous.size_bytes + bytes.len() as u64
            }
            _ => {
                let (temporary_path, bytes) = (self.directory.join("records.new"), encode_records(&records));
                let mut file = files::create_file(&self.directory, &temporary_path)?;
                file.write_all(&bytes)?;
                file.sync_data()?;
                fs::rename(temporary_path, &path)?;
                files::sync_names(&self.directory)?;
                bytes.len() as u64
            }
        };
        self.file_sizes.lock().insert(first_height, size_bytes);
        let mut cache = self.cache.lock();
        cache.retain(|(height, _)| *height != first_height);
        cache.truncate(MAX_CACHED_FILES - 1);
        cache.push_back((first_height, FileContent { records, size_bytes, is_damaged: false }.into()));
        Ok(())
    }

    /// Deletes the files that have only blocks below `height`.
    pub fn prune_below(&self, height: u64) -> io::Result<()> {
        self.list_spans_below(height).iter().try_for_each(|span| self.delete_file(*span.start()))
    }

    fn delete_file(&self, first_height: u64) -> io::Result<()> {
        files::delete_file(&self.get_path(first_height))?;
        self.file_sizes.lock().remove(&first_height);
        self.cache.lock().retain(|(cached_height, _)| *cached_height != first_height);
        Ok(())
    }
}
