//! The data directory: its lock, its identity file and the file operations that every module shares.
//!
//! Invariant: every checksum in the directory is keyed by a random salt that only the identity file holds, so
//! neither a payload nor a file of another directory can pass as stored data.
//! Only bytes that were read successfully, or the end of a file, prove damage. A failed read is recorded, and
//! [`Disk::check_reads`] precedes every decision that discards or replaces data.

use std::{
    fs::{self, File, TryLockError},
    hash::{BuildHasher, RandomState},
    io,
    ops::Range,
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use rustix::fs::{Advice, AtFlags, CWD, FallocateFlags, Statx, StatxFlags, fadvise, fallocate, statx};
use stockade_types::{Digest, PublicKey, encode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    STORAGE_FORMAT_VERSION, StorageConfig, StorageError, error::IoContext, layout::EARLIER_LOG_DIRECTORY,
};

/// The unit that a disk writes atomically.
pub const SECTOR_BYTES: usize = 512;
pub const PAGE_BYTES: usize = 4096;
pub const LOG_DIRECTORY: &str = "log";
pub const IDENTITY_FILE: &str = "identity";
pub const BALLAST_FILE: &str = "ballast";
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAGIC: [u8; 8] = *b"STOCKADE";
const TEMPORARY_EXTENSION: &str = "tmp";

pub struct Disk {
    pub directory: PathBuf,
    salt: u64,
    pub is_read_only: bool,
    /// Set while the writer's thread runs. A start or a stop fails instead, so that neither hangs.
    pub waits_for_resources: AtomicBool,
    /// Set while a write waits for space.
    pub is_full: AtomicBool,
    /// The first failed read since the last [`Self::check_reads`], other than those of `range_error`.
    read_error: Mutex<Option<StorageError>>,
    /// Likewise for the reads of [`Self::read_lossy`] and of records, which one bad sector can fail.
    range_error: Mutex<Option<RangeError>>,
    /// Set at the first failed read of either kind, and never cleared.
    pub has_failed_read: AtomicBool,
}

struct RangeError {
    error: StorageError,
    path: PathBuf,
    offsets: Range<u64>,
}

/// An open file, with the path that must keep naming it.
pub struct AttachedFile {
    pub file: File,
    pub path: PathBuf,
    inode: (u32, u32, u64),
}

impl AttachedFile {
    fn get_inode(status: Statx) -> (u32, u32, u64) {
        (status.stx_dev_major, status.stx_dev_minor, status.stx_ino)
    }

    pub fn new(file: File, path: PathBuf) -> Result<Self, StorageError> {
        let status = statx(&file, c"", AtFlags::EMPTY_PATH, StatxFlags::INO).add_context("inspect", &path)?;
        Ok(Self { file, path, inode: Self::get_inode(status) })
    }

    /// Fails if the next start would not find this file at its path.
    pub fn check_path(&self) -> Result<(), StorageError> {
        match statx(CWD, &self.path, AtFlags::empty(), StatxFlags::INO) {
            Ok(status) if Self::get_inode(status) == self.inode => Ok(()),
            Ok(_) | Err(rustix::io::Errno::NOENT) => Err(StorageError::Detached { path: self.path.clone() }),
            Err(error) => Err(error).add_context("inspect", &self.path),
        }
    }
}

impl Drop for AttachedFile {
    /// Closing the file releases no lock while a child process, between its fork and its exec, shares the descriptor.
    fn drop(&mut self) {
        let _ = self.file.unlock();
    }
}

/// Creates and locks `directory`. The lock lasts until the returned file is dropped.
pub fn lock_directory(directory: &Path) -> Result<AttachedFile, StorageError> {
    create_directory(directory)?;
    let path = directory.join("lock");
    let file = open_or_create(&path)?;
    match file.try_lock() {
        Ok(()) => AttachedFile::new(file, path),
        Err(TryLockError::WouldBlock) => Err(StorageError::InUse { directory: directory.to_owned() }),
        Err(TryLockError::Error(error)) => Err(error).add_context("lock", &path),
    }
}

impl Disk {
    fn new(directory: &Path, salt: u64, is_read_only: bool) -> Self {
        let (waits_for_resources, is_full, read_error, range_error, has_failed_read) = Default::default();
        let directory = directory.to_owned();
        Self {
            directory,
            salt,
            is_read_only,
            waits_for_resources,
            is_full,
            read_error,
            range_error,
            has_failed_read,
        }
    }

    /// Checks the identity file against `config`, and rewrites it if it has an earlier format version or a damaged
    /// copy. Creates it if the directory has no log.
    pub fn open(config: &StorageConfig) -> Result<Self, StorageError> {
        let directory = &config.directory;
        let path = directory.join(IDENTITY_FILE);
        let content = match read_identity(directory, config.group_id) {
            Err(error) if error.is_not_found() => Vec::new(),
            result => result?,
        };
        let salt = match decode_identity(&content, directory, config.group_id)? {
            Some((public_key, salt)) if public_key == config.public_key => salt,
            Some((actual, _)) => {
                return Err(StorageError::WrongKey {
                    directory: directory.clone(),
                    actual,
                    expected: config.public_key,
                });
            }
            None if list_files(&directory.join(LOG_DIRECTORY))?.is_empty() => RandomState::new().hash_one(()),
            None => return Err(StorageError::IdentityDamaged { path }),
        };
        let disk = Self::new(directory, salt, false);
        if content != encode_identity(STORAGE_FORMAT_VERSION, config, salt) {
            disk.write_identity(config)?;
        }
        Ok(disk)
    }

    /// Opens the directory of any member of `group_id`.
    pub fn open_read_only(directory: &Path, group_id: Digest) -> Result<Self, StorageError> {
        let path = directory.join(IDENTITY_FILE);
        let identity = decode_identity(&read_identity(directory, group_id)?, directory, group_id)?;
        let (_, salt) = identity.ok_or(StorageError::IdentityDamaged { path })?;
        Ok(Self::new(directory, salt, true))
    }

    /// Returns a writable disk on which copies of this one's files are valid.
    pub fn to_copy(&self, directory: &Path) -> Self {
        Self::new(directory, self.salt, false)
    }

    /// Binds the directory to the group and the key of `config`.
    pub fn write_identity(&self, config: &StorageConfig) -> Result<(), StorageError> {
        let content = encode_identity(STORAGE_FORMAT_VERSION, config, self.salt);
        create_durably(&self.directory.join(IDENTITY_FILE), |file| file.write_all_at(&content, 0)).map(drop)
    }

    /// Like [`Self::open`], but a log without an identity is renamed, so that the replica rejoins with an empty one.
    pub fn open_or_replace(config: &StorageConfig) -> Result<Self, StorageError> {
        match Self::open(config) {
            Err(StorageError::IdentityDamaged { path }) => {
                let log = config.directory.join(LOG_DIRECTORY);
                let mut names = (1..).map(|number| config.directory.join(format!("unreadable-log-{number}")));
                let target = names.find(|target| !target.exists()).expect("the range is unbounded");
                // The log is renamed last, because a directory without a log gets a new identity.
                for name in [EARLIER_LOG_DIRECTORY, IDENTITY_FILE] {
                    let source = config.directory.join(name);
                    match fs::rename(&source, log.join(name)).add_context("rename", &source) {
                        Err(error) if error.is_not_found() => {}
                        result => result?,
                    }
                }
                fs::rename(&log, &target).add_context("rename", &log)?;
                tracing::error!(
                    path = %path.display(),
                    moved_to = %target.display(),
                    "the identity file is lost, so the log cannot be verified; the replica fetches the history \
                     from its peers, and moved_to can be deleted after that"
                );
                Self::open(config)
            }
            result => result,
        }
    }

    /// Repeats an idempotent `operation` while it lacks a file descriptor, or space after the ballast is released.
    pub fn retry_while_exhausted<T>(
        &self,
        operation: impl Fn() -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let (mut has_waited, mut was_full) = (false, false);
        let result = loop {
            let error = match operation() {
                Err(error) if error.is_disk_full() || error.is_descriptor_limit() => error,
                result => break result,
            };
            if error.is_disk_full() {
                if fs::remove_file(self.directory.join(BALLAST_FILE)).is_ok() {
                    continue;
                }
                was_full = true;
                self.is_full.store(true, Ordering::Relaxed);
            }
            if !self.waits_for_resources.load(Ordering::Relaxed) {
                break Err(error);
            }
            if !std::mem::replace(&mut has_waited, true) {
                tracing::warn!(%error, "storage repeats the operation until it succeeds");
            }
            std::thread::sleep(RETRY_INTERVAL);
        };
        if was_full {
            self.is_full.store(false, Ordering::Relaxed);
        }
        result
    }

    /// Returns the value of a successful read. The error of a failed one is kept for [`Self::check_reads`].
    pub fn record_read<T>(&self, result: Result<T, StorageError>) -> Option<T> {
        if result.is_err() {
            self.has_failed_read.store(true, Ordering::Relaxed);
        }
        result.map_err(|error| _ = self.read_error.lock().get_or_insert(error)).ok()
    }

    /// Fails if a read has failed since the last call, in which case data that seemed damaged may be intact.
    pub fn check_reads(&self) -> Result<(), StorageError> {
        let range_error = self.range_error.lock().take().map(|failure| failure.error);
        self.read_error.lock().take().or(range_error).map_or(Ok(()), Err)
    }

    /// Keeps the error of a read of `offsets` in the file at `path` for [`Self::check_reads`].
    pub fn record_range_error(&self, error: StorageError, path: &Path, offsets: Range<u64>) {
        self.has_failed_read.store(true, Ordering::Relaxed);
        self.range_error.lock().get_or_insert_with(|| RangeError { error, path: path.to_owned(), offsets });
    }

    /// Like [`Self::check_reads`], but returns the file's path if the failure looks like a bad sector: it repeats, and
    /// the identity is readable. That proves no damage, so the error stays recorded.
    pub fn find_bad_sector(&self) -> Result<Option<PathBuf>, StorageError> {
        let read_range = |path: &Path, offsets: Range<u64>| {
            let file = File::open(path).add_context("open", path)?;
            read_exact(&file, path, &mut vec![0; (offsets.end - offsets.start) as usize], offsets.start)
        };
        let range =
            self.range_error.lock().as_ref().map(|failure| (failure.path.clone(), failure.offsets.clone()));
        if let Some((path, offsets)) = range
            && self.read_error.lock().is_none()
            && read_range(&path, offsets).is_err()
            && read_range(&self.directory.join(IDENTITY_FILE), 0..SECTOR_BYTES as u64).is_ok()
        {
            return Ok(Some(path));
        }
        self.check_reads().map(|()| None)
    }

    /// Fills `buffer` from `offset`. Sectors that are unreadable or beyond the end become 0xFF bytes, which callers
    /// never take for unwritten space.
    pub fn read_lossy(&self, input: &AttachedFile, buffer: &mut [u8], offset: u64) {
        if matches!(read_exact(&input.file, &input.path, buffer, offset), Ok(true)) {
            return;
        }
        for (sector, sector_offset) in buffer.chunks_mut(SECTOR_BYTES).zip((offset..).step_by(SECTOR_BYTES)) {
            sector.fill(0xFF);
            if let Err(error) = read_exact(&input.file, &input.path, sector, sector_offset) {
                self.record_range_error(
                    error,
                    &input.path,
                    sector_offset..sector_offset + sector.len() as u64,
                );
            }
        }
    }

    pub fn write_file(
        &self,
        file: &File,
        path: &Path,
        bytes: &[u8],
        offset: u64,
    ) -> Result<(), StorageError> {
        self.retry_while_exhausted(|| {
            #[cfg(test)]
            crate::tests::run_fault_hook(crate::tests::Operation::Write, path).add_context("write", path)?;
            file.write_all_at(bytes, offset).add_context("write", path)
        })
    }

    /// Returns the checksum of `bytes` at `address`, which identifies where they belong.
    pub fn compute_checksum(&self, address: u64, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.salt ^ address.wrapping_mul(0x9E37_79B9_7F4A_7C15))
    }

    /// Stores the checksum of `unit[8..]` in `unit[..8]`.
    pub fn seal_unit(&self, address: u64, unit: &mut [u8]) {
        let (checksum, content) = unit.split_at_mut(8);
        checksum.copy_from_slice(&self.compute_checksum(address, content).to_le_bytes());
    }

    /// Returns the content of a unit that [`Self::seal_unit`] sealed, if it is intact.
    pub fn verify_unit<'a>(&self, address: u64, unit: &'a [u8]) -> Option<&'a [u8]> {
        let (checksum, content) = unit.split_first_chunk()?;
        (u64::from_le_bytes(*checksum) == self.compute_checksum(address, content)).then_some(content)
    }
}

/// Returns whether the directory has an intact identity of an earlier format version, which [`crate::open`] would convert.
pub fn needs_conversion(config: &StorageConfig) -> bool {
    let content = read_identity(&config.directory, config.group_id).unwrap_or_default();
    let identity = decode_identity(&content, &config.directory, config.group_id).ok().flatten();
    identity.is_some_and(|(_, salt)| {
        (1..STORAGE_FORMAT_VERSION).any(|version| content == encode_identity(version, config, salt))
    })
}

/// Returns both copies of the identity: checksum, magic, version, group id, public key and salt.
pub fn encode_identity(version: u16, config: &StorageConfig, salt: u64) -> Vec<u8> {
    let mut content = encode(&(MAGIC, version, config.group_id, config.public_key, salt));
    content.resize(PAGE_BYTES - 8, 0);
    [&xxh3_64(&content).to_le_bytes()[..], &content].concat().repeat(2)
}

/// Returns both copies of the identity. A failed read is an error unless the other copy is intact.
fn read_identity(directory: &Path, group_id: Digest) -> Result<Vec<u8>, StorageError> {
    let path = directory.join(IDENTITY_FILE);
    let input = AttachedFile::new(File::open(&path).add_context("open", &path)?, path)?;
    let (disk, mut content) = (Disk::new(directory, 0, true), vec![0; 2 * PAGE_BYTES]);
    disk.read_lossy(&input, &mut content, 0);
    if decode_identity(&content, directory, group_id)?.is_none() {
        disk.check_reads()?;
    }
    Ok(content)
}

/// Returns the public key and the salt, or `None` if both copies are damaged.
fn decode_identity(
    content: &[u8],
    directory: &Path,
    expected_group_id: Digest,
) -> Result<Option<(PublicKey, u64)>, StorageError> {
    let decode_page = |page: &[u8]| {
        let (checksum, mut content) = page.split_first_chunk()?;
        (u64::from_le_bytes(*checksum) == xxh3_64(content)).then_some(())?;
        <([u8; 8], u16, Digest, PublicKey, u64)>::deserialize(&mut content).ok()
    };
    let directory = directory.to_owned();
    match content.chunks_exact(PAGE_BYTES).find_map(decode_page) {
        Some((_, version, ..)) if !(1..=STORAGE_FORMAT_VERSION).contains(&version) => {
            Err(StorageError::UnsupportedVersion { directory, version })
        }
        Some((_, _, actual, ..)) if actual != expected_group_id => {
            Err(StorageError::WrongGroup { directory, actual, expected: expected_group_id })
        }
        identity => Ok(identity.map(|(.., public_key, salt)| (public_key, salt))),
    }
}

/// Opens `path` for reading and writing. A new file is accessible only to its owner.
pub fn open_or_create(path: &Path) -> Result<File, StorageError> {
    #[cfg(test)]
    crate::tests::run_fault_hook(crate::tests::Operation::Open, path).add_context("open", path)?;
    let mut options = File::options();
    options
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)
        .add_context("open", path)
}

pub fn sync_file(file: &File, path: &Path) -> Result<(), StorageError> {
    #[cfg(test)]
    crate::tests::run_fault_hook(crate::tests::Operation::Sync, path).add_context("sync", path)?;
    file.sync_data().add_context("sync", path)
}

/// Makes later reads of `file` return only what is on the disk.
///
/// A killed process leaves unwritten pages in the page cache, which the sync writes. A failed sync leaves pages that
/// the kernel regards as written although they are not, which only their eviction reveals.
pub fn reload_file(file: &File, path: &Path) -> Result<(), StorageError> {
    sync_file(file, path)?;
    #[cfg(test)]
    crate::tests::run_fault_hook(crate::tests::Operation::Evict, path).add_context("evict", path)?;
    fadvise(file, 0, None, Advice::DontNeed).add_context("evict the cached pages of", path)?;
    sync_parent_directory(path)
}

/// Frees the space of the first `length` bytes of `file`, if the file system supports holes.
pub fn discard_prefix(file: &File, length: u64) {
    discard_range(file, 0..length)
}

pub fn discard_range(file: &File, offsets: Range<u64>) {
    let (flags, length) =
        (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offsets.end - offsets.start);
    if let Err(error) = fallocate(file, flags, offsets.start, length) {
        tracing::debug!(%error, length, "cannot free the entries of pruned blocks");
    }
}

pub fn sync_parent_directory(path: &Path) -> Result<(), StorageError> {
    let absolute_path = std::path::absolute(path).add_context("resolve", path)?;
    let parent = absolute_path.parent().unwrap_or(&absolute_path);
    #[cfg(test)]
    crate::tests::run_fault_hook(crate::tests::Operation::SyncDirectory, parent)
        .add_context("sync", parent)?;
    File::open(parent).and_then(|directory| directory.sync_all()).add_context("sync", parent)
}

/// Creates `path`, accessible only to its owner, and its missing ancestors with the default mode.
pub fn create_directory(path: &Path) -> Result<(), StorageError> {
    if path.is_dir() {
        return Ok(());
    }
    let new_directories: Vec<_> =
        path.ancestors().take_while(|path| !path.as_os_str().is_empty() && !path.exists()).collect();
    (path.parent().map_or(Ok(()), fs::create_dir_all))
        .and_then(|()| fs::DirBuilder::new().recursive(true).mode(0o700).create(path))
        .add_context("create directory", path)?;
    new_directories.into_iter().try_for_each(sync_parent_directory)
}

/// Returns the temporary name under which `path` is written. [`list_files`] deletes such files.
pub fn get_temporary_path(path: &Path) -> PathBuf {
    path.with_extension(TEMPORARY_EXTENSION)
}

/// Creates `path` atomically: after a crash it is absent, or has everything that `write_content` wrote.
pub fn create_durably(
    path: &Path,
    write_content: impl FnOnce(&File) -> io::Result<()>,
) -> Result<File, StorageError> {
    let file = create_atomically(path, write_content)?;
    sync_parent_directory(path)?;
    Ok(file)
}

/// [`create_durably`] without the sync of the directory. After a failure, the next call reuses the temporary file.
pub fn create_atomically(
    path: &Path,
    write_content: impl FnOnce(&File) -> io::Result<()>,
) -> Result<File, StorageError> {
    let temporary_path = get_temporary_path(path);
    let file = open_or_create(&temporary_path)?;
    file.set_len(0).and_then(|()| write_content(&file)).add_context("write", &temporary_path)?;
    sync_file(&file, &temporary_path)?;
    fs::rename(&temporary_path, path).add_context("create", path)?;
    Ok(file)
}

/// Returns the sorted names in `directory`, after creating it if needed and deleting its temporary files.
pub fn list_files(directory: &Path) -> Result<Vec<String>, StorageError> {
    create_directory(directory)?;
    let mut names = Vec::new();
    for entry in fs::read_dir(directory).add_context("list", directory)? {
        let entry = entry.add_context("list", directory)?;
        let path = entry.path();
        if path.extension().is_some_and(|extension| extension == TEMPORARY_EXTENSION) {
            fs::remove_file(&path).add_context("delete", &path)?;
        } else {
            names.extend(entry.file_name().into_string());
        }
    }
    names.sort_unstable();
    Ok(names)
}

/// Returns the numbers in a file name such as `12-34.extension`.
pub fn parse_file_name<const COUNT: usize>(name: &str, extension: &str) -> Option<[u64; COUNT]> {
    let fields = name.strip_suffix(extension)?.split('-');
    fields.map(|field| field.parse().ok()).collect::<Option<Vec<u64>>>()?.try_into().ok()
}

/// Fills `buffer` from `offset`. Returns `false` if the file ends first.
pub fn read_exact(file: &File, path: &Path, buffer: &mut [u8], offset: u64) -> Result<bool, StorageError> {
    #[cfg(test)]
    crate::tests::run_read_hook(path, offset..offset + buffer.len() as u64).add_context("read", path)?;
    match file.read_exact_at(buffer, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true).add_context("read", path),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_lock_is_released_although_a_copy_of_its_descriptor_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let lock = lock_directory(directory.path()).unwrap();
        let _inherited_file = lock.file.try_clone().unwrap();
        assert!(matches!(lock_directory(directory.path()), Err(StorageError::InUse { .. })));
        drop(lock);
        assert!(lock_directory(directory.path()).is_ok());
    }
}
