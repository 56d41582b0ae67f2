//! Errors of opening, writing and reading.

use std::{
    io,
    path::{Path, PathBuf},
};

use rustix::io::Errno;
use stockade_types::{Digest, PublicKey};

use crate::STORAGE_FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("data directory {directory} is already in use by another process")]
    InUse { directory: PathBuf },
    #[error("data directory {directory} already contains a log; initializing it again could erase votes")]
    AlreadyInitialized { directory: PathBuf },
    #[error("data directory {directory} belongs to group {actual}, not to group {expected}")]
    WrongGroup { directory: PathBuf, actual: Digest, expected: Digest },
    #[error(
        "data directory {directory} belongs to public_key {actual}, not to public_key {expected}; after a key \
         rotation, run `stockade replica adopt-key`"
    )]
    WrongKey { directory: PathBuf, actual: PublicKey, expected: PublicKey },
    #[error(
        "data directory {directory} has format version {version}, but this program reads only versions 1 to \
         {STORAGE_FORMAT_VERSION}"
    )]
    UnsupportedVersion { directory: PathBuf, version: u16 },
    #[error("{path} is missing or both of its copies are damaged, but the directory has a log")]
    IdentityDamaged { path: PathBuf },
    #[error("{path} was deleted, moved or replaced while the replica used its data directory")]
    Detached { path: PathBuf },
    #[error(
        "data directory {directory} already holds blocks up to height {stored_height}; move it away first"
    )]
    NotEmpty { directory: PathBuf, stored_height: u64 },
    #[error(
        "the log in {directory} claims {block_count} blocks, but its segments have only {size_bytes} bytes"
    )]
    ImplausibleHeight { directory: PathBuf, block_count: u64, size_bytes: u64 },
    #[error("cannot replay the log in {directory}: {cause}; start the replica again")]
    ReplayFailed { directory: PathBuf, cause: ReadError },
    #[error("final block has height {height}, but the log ends at height {stored_height}")]
    HeightGap { height: u64, stored_height: u64 },
    #[error(
        "data directory {directory} holds another final block at height {height} than the group, so a recovery has \
         abandoned its log; move the directory away, and the replica rejoins"
    )]
    ConflictingBlock { directory: PathBuf, height: u64 },
    #[error("{kind} of {size_bytes} bytes exceeds the limit of {limit_bytes} bytes")]
    TooLarge { kind: &'static str, size_bytes: usize, limit_bytes: usize },
    #[error("cannot {operation} {path}: {source}")]
    Io { operation: &'static str, path: PathBuf, source: io::Error },
}

impl StorageError {
    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { source, .. } if source.kind() == io::ErrorKind::NotFound)
    }

    /// Returns whether the file system or a disk quota is full.
    pub(crate) fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { source, .. } if matches!(source.kind(), StorageFull | QuotaExceeded))
    }

    /// Returns whether the process or the system has reached its limit of open files.
    pub(crate) fn is_descriptor_limit(&self) -> bool {
        matches!(self, Self::Io { source, .. } if matches!(Errno::from_io_error(source), Some(Errno::MFILE | Errno::NFILE)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("the requested data is not in the log, which ends at height {final_height}")]
    NotFinal { final_height: u64 },
    /// The data is in a gap. The fields name the next held block and its first message.
    #[error(
        "the requested data is pruned; the log continues at height {first_height} and index {first_index}"
    )]
    Pruned { first_height: u64, first_index: u64 },
    #[error("the block at height {height} is damaged and awaits repair from a peer")]
    Damaged { height: u64 },
}

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, StorageError>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, StorageError> {
        self.map_err(|source| StorageError::Io { operation, path: path.to_owned(), source: source.into() })
    }
}
