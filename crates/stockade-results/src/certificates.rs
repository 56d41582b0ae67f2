//! The signatures that prove stored results.
//!
//! Invariant: the blocks of a certificate lie in one aligned window of [`WINDOW_BLOCKS`], so one file has all
//! certificates of a block. Damage or a torn write costs the rest of that file, which peers can sign or send again.
//! Memory: the certificates of [`MAX_CACHED_FILES`] files, and 16 bytes per file.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fs::{self, File},
    io::{self, Write},
    ops::RangeInclusive,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use stockade_types::{BlockResults, ResultCertificate, ResultStatement, get_window_start};

use crate::files::{self, FileKind};

/// No statement of a correct member has blocks of two such windows.
pub const WINDOW_BLOCKS: u64 = if cfg!(test) { 8 } else { 256 };
/// The heights of one file.
pub(crate) const SPAN_BLOCKS: u64 = 8 * WINDOW_BLOCKS;
pub(crate) const MAX_CACHED_FILES: usize = 4;

/// Returns the heights of the window that contains `height`.
pub fn get_window(height: u64) -> RangeInclusive<u64> {
    let first_height = get_window_start(WINDOW_BLOCKS, height);
    first_height..=first_height.saturating_add(WINDOW_BLOCKS - 1)
}

/// A certificate with the blocks of its statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBlocks {
    /// In ascending order of height.
    pub blocks: Vec<BlockResults>,
    pub certificate: ResultCertificate,
}

impl CertifiedBlocks {
    /// Returns whether the statement is that of the blocks, and a correct member could have signed it.
    pub fn is_well_formed(&self) -> bool {
        let Some(first) = self.blocks.first() else { return false };
        self.blocks.is_sorted_by(|left, right| left.height < right.height)
            && self.blocks.iter().all(|block| get_window(first.height).contains(&block.height))
            && ResultStatement::from_blocks(&self.blocks) == self.certificate.statement
    }

    /// Returns the position of the block at `height`, and its results.
    pub fn find_block(&self, height: u64) -> Option<(usize, BlockResults)> {
        let position = self.blocks.binary_search_by_key(&height, |block| block.height).ok()?;
        Some((position, self.blocks[position]))
    }

    pub fn get_heights(&self) -> RangeInclusive<u64> {
        self.blocks[0].height..=self.blocks[self.blocks.len() - 1].height
    }

    /// Returns whether every verifier that accepts `other` for a block would have as much reason to accept this.
    fn supersedes(&self, other: &Self) -> bool {
        let list_signers = |certified: &Self| {
            BTreeSet::from_iter(certified.certificate.signatures.iter().map(|(signer, _)| *signer))
        };
        other.blocks.iter().all(|block| self.blocks.binary_search(block).is_ok())
            && (self.certificate.epoch > other.certificate.epoch
                || (self.certificate.epoch == other.certificate.epoch
                    && list_signers(self).is_superset(&list_signers(other))))
    }
}

/// The intact records of a file, and their size.
#[derive(Default)]
struct FileContent {
    certificates: Vec<Arc<CertifiedBlocks>>,
    size_bytes: u64,
}

/// Any thread may read. One thread at a time adds or prunes.
pub(crate) struct CertificateStore {
    directory: PathBuf,
    /// By first height.
    file_sizes: Mutex<BTreeMap<u64, u64>>,
    /// The most recently used last. It is held while a file is read, so that no stale content enters it.
    cache: Mutex<VecDeque<(u64, Arc<FileContent>)>>,
}

impl CertificateStore {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let read_size = |first_height| {
            let metadata = fs::metadata(files::get_path(directory, FileKind::Certificates, first_height));
            (first_height, metadata.map_or(0, |metadata| metadata.len()))
        };
        let first_heights = files::list_heights(directory, FileKind::Certificates)?;
        let file_sizes = Mutex::new(first_heights.into_iter().map(read_size).collect());
        Ok(Self { directory: directory.to_owned(), file_sizes, cache: Mutex::default() })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.file_sizes.lock().values().sum()
    }

    /// Returns the heights of the files.
    pub fn list_spans(&self) -> Vec<RangeInclusive<u64>> {
        self.file_sizes.lock().keys().map(|&first| first..=first + SPAN_BLOCKS - 1).collect()
    }

    fn get_path(&self, first_height: u64) -> PathBuf {
        files::get_path(&self.directory, FileKind::Certificates, first_height)
    }

    /// An unreadable file counts as empty.
    fn load_file(&self, first_height: u64) -> Arc<FileContent> {
        let mut cache = self.cache.lock();
        let cached = cache.iter().position(|(height, _)| *height == first_height);
        let content = cached.and_then(|position| cache.remove(position)).map(|(_, content)| content);
        let content = content.unwrap_or_else(|| {
            let bytes = fs::read(self.get_path(first_height)).unwrap_or_default();
            let mut content = FileContent::default();
            while let Some((certified, size_bytes)) =
                files::decode_record::<CertifiedBlocks>(&bytes[content.size_bytes as usize..], first_height)
                && !certified.blocks.is_empty()
            {
                content.certificates.push(certified.into());
                content.size_bytes += size_bytes as u64;
            }
            content.into()
        });
        if cache.len() == MAX_CACHED_FILES {
            cache.pop_front();
        }
        cache.push_back((first_height, content.clone()));
        content
    }

    /// Returns the certificates with a block from the first to the last of `heights`, which lie in one file.
    pub fn list_certificates(&self, heights: &RangeInclusive<u64>) -> Vec<Arc<CertifiedBlocks>> {
        let content = self.load_file(get_window_start(SPAN_BLOCKS, *heights.start()));
        let overlaps = |certified: &&Arc<CertifiedBlocks>| {
            let certified_heights = certified.get_heights();
            certified_heights.start() <= heights.end() && heights.start() <= certified_heights.end()
        };
        content.certificates.iter().filter(overlaps).cloned().collect()
    }

    /// Durably adds those of `added` that are not superseded, and deletes the certificates that they supersede. They are
    /// well-formed, and belong to one file.
    pub fn add_certificates(&self, added: &[Arc<CertifiedBlocks>]) -> io::Result<()> {
        let Some(first) = added.first() else { return Ok(()) };
        let first_height = get_window_start(SPAN_BLOCKS, first.blocks[0].height);
        let (previous, path) = (self.load_file(first_height), self.get_path(first_height));
        let mut certificates = previous.certificates.clone();
        for certified in added {
            if !certificates.iter().any(|stored| stored.supersedes(certified)) {
                certificates.retain(|stored| !certified.supersedes(stored));
                certificates.push(certified.clone());
            }
        }
        let encode_records = |certificates: &[Arc<CertifiedBlocks>]| {
            Vec::from_iter(
                certificates.iter().flat_map(|certified| files::encode_record(certified, first_height)),
            )
        };
        let size_bytes = match certificates.strip_prefix(&previous.certificates[..]) {
            Some([]) => return Ok(()),
            Some(appended) if previous.size_bytes > 0 => {
                let (file, bytes) = (File::options().write(true).open(&path)?, encode_records(appended));
                file.set_len(previous.size_bytes)?;
                file.write_all_at(&bytes, previous.size_bytes)?;
                file.sync_data()?;
                previous.size_bytes + bytes.len() as u64
            }
            _ => {
                let (temporary_path, bytes) =
                    (self.directory.join("certificates.new"), encode_records(&certificates));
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
        cache.push_back((first_height, FileContent { certificates, size_bytes }.into()));
        Ok(())
    }

    /// Deletes the files that have only blocks below `height`.
    pub fn prune_below(&self, height: u64) -> io::Result<()> {
        let span_start = get_window_start(SPAN_BLOCKS, height);
        let first_heights =
            Vec::from_iter(self.file_sizes.lock().range(..span_start).map(|(&first, _)| first));
        for first_height in first_heights {
            files::delete_file(&self.get_path(first_height))?;
            self.file_sizes.lock().remove(&first_height);
            self.cache.lock().retain(|(cached_height, _)| *cached_height != first_height);
        }
        Ok(())
    }
}
