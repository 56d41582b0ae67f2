//! Files of small checksummed records, each file for one span of heights.
//!
//! Invariant: a record's heights lie in one file. Damage or a torn write costs the rest of that file, which peers can
//! supply again.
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

use crate::files::{self, FileKind};

pub(crate) const MAX_CACHED_FILES: usize = 4;
/// Linux's `ENOENT`, `EIO`, `EBADMSG` and `EUCLEAN`: the file is missing, or the device or the file system has damaged it.
const DAMAGE_ERROR_NUMBERS: [i32; 4] = [2, 5, 74, 117];

pub(crate) trait Record: BorshSerialize + BorshDeserialize + Eq {
    const FILE_KIND: FileKind;
    /// The heights of one file.
    const SPAN_BLOCKS: u64;

    /// Returns `None` if the record has no block.
    fn find_heights(&self) -> Option<RangeInclusive<u64>>;

    /// Returns whether this record makes `other` unnecessary.
    fn supersedes(&self, other: &Self) -> bool;
}

/// The intact records of a file, and their size.
struct FileContent<T> {
    records: Vec<Arc<T>>,
    size_bytes: u64,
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

    /// A file with one of [`DAMAGE_ERROR_NUMBERS`] counts as empty, so the next record replaces it. Other errors,
    /// such as a lack of file descriptors, say nothing about its content.
    fn read_file(&self, first_height: u64) -> io::Result<FileContent<T>> {
        let bytes = match fs::read(self.get_path(first_height)) {
            Err(error)
                if error.raw_os_error().is_some_and(|number| DAMAGE_ERROR_NUMBERS.contains(&number)) =>
            {
                Vec::new()
            }
            outcome => outcome?,
        };
        let mut content = FileContent { records: Vec::new(), size_bytes: 0 };
        while let Some((record, size_bytes)) =
            files::decode_record::<T>(&bytes[content.size_bytes as usize..], first_height)
            && record.find_heights().is_some()
        {
            content.records.push(record.into());
            content.size_bytes += size_bytes as u64;
        }
        Ok(content)
    }

    fn load_file(&self, first_height: u64) -> io::Result<Arc<FileContent<T>>> {
        if !self.file_sizes.lock().contains_key(&first_height) {
            return Ok(FileContent { records: Vec::new(), size_bytes: 0 }.into());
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

    /// Returns the records that overlap `heights`, in the file of the first of those. It has none while it cannot be read.
    pub fn list_records(&self, heights: &RangeInclusive<u64>) -> Vec<Arc<T>> {
        let Ok(content) = self.load_file(get_window_start(T::SPAN_BLOCKS, *heights.start())) else {
            return Vec::new();
        };
        let overlaps = |record: &&Arc<T>| {
            (record.find_heights())
                .is_some_and(|covered| covered.start() <= heights.end() && heights.start() <= covered.end())
        };
        content.records.iter().filter(overlaps).cloned().collect()
    }

    /// Durably adds those of `added` that are not superseded, and deletes the records that they supersede. They belong to
    /// one file.
    pub fn add_records(&self, added: &[Arc<T>]) -> io::Result<()> {
        let Some(heights) = added.first().and_then(|first| first.find_heights()) else { return Ok(()) };
        let first_height = get_window_start(T::SPAN_BLOCKS, *heights.start());
        let (previous, path) = (self.load_file(first_height)?, self.get_path(first_height));
        let mut records = previous.records.clone();
        for record in added {
            if !records.iter().any(|stored| stored.supersedes(record)) {
                records.retain(|stored| !record.supersedes(stored));
                records.push(record.clone());
            }
        }
        let encode_records = |records: &[Arc<T>]| {
            Vec::from_iter(records.iter().flat_map(|record| files::encode_record(record, first_height)))
        };
        let size_bytes = match records.strip_prefix(&previous.records[..]) {
            Some([]) => return Ok(()),
            Some(appended) if previous.size_bytes > 0 => {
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
        cache.push_back((first_height, FileContent { records, size_bytes }.into()));
        Ok(())
    }

    /// Deletes the files that have only blocks below `height`.
    pub fn prune_below(&self, height: u64) -> io::Result<()> {
        for first_height in self.list_spans_below(height).iter().map(RangeInclusive::start) {
            files::delete_file(&self.get_path(*first_height))?;
            self.file_sizes.lock().remove(first_height);
            self.cache.lock().retain(|(cached_height, _)| cached_height != first_height);
        }
        Ok(())
    }
}
