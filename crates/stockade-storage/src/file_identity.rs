//! Detects that a data directory is a file copy, whose signing state may be outdated.
//!
//! Invariant: a directory counts as a copy from the moment its newest segment is another file than the one that was
//! created, until the replica has signed on it or has given up its state, or an operator adopts it. A device snapshot and
//! an overwrite in place keep the file, so they are not detected.
//! Memory: none.

use std::{fmt, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use stockade_types::{Digest, SigningState};

use crate::{StorageError, error::IoContext};

/// Inode numbers are reused, so the birth time is needed too. The device number can change at boot, so it is not used.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct FileId {
    inode_number: u64,
    /// Seconds and nanoseconds. `None` if the file system stores none.
    birth_time: Option<(i64, u32)>,
}

impl FileId {
    pub fn read_from(path: &Path) -> Result<Self, StorageError> {
        let status = statx(CWD, path, AtFlags::empty(), StatxFlags::INO | StatxFlags::BTIME)
            .add_context("inspect", path)?;
        let has_birth_time = StatxFlags::from_bits_retain(status.stx_mask).contains(StatxFlags::BTIME);
        let birth_time = has_birth_time.then_some((status.stx_btime.tv_sec, status.stx_btime.tv_nsec));
        Ok(Self { inode_number: status.stx_ino, birth_time })
    }

    fn is_same_file(self, other: Self) -> bool {
        self.inode_number == other.inode_number
            && self
                .birth_time
                .zip(other.birth_time)
                .is_none_or(|(own_time, other_time)| own_time == other_time)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seconds, nanoseconds) = self.birth_time.unwrap_or_default();
        write!(formatter, "{}@{seconds}.{nanoseconds:09}", self.inode_number)
    }
}

/// What a manifest states about its file.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Provenance {
    /// `None` until a replica has written to the directory, so that a new or restored one can be moved freely.
    pub file_id: Option<FileId>,
    /// [`SigningState::compute_progress_digest`] of the state with which the directory was found to be a copy.
    pub copied_progress: Option<Digest>,
}

impl Provenance {
    /// Compares the stated file with the segment at `path`, whose manifest this is. Returns whether the directory
    /// counts as a copy.
    pub fn detect_copy(&mut self, path: &Path, state: Option<&SigningState>) -> Result<bool, StorageError> {
        let (progress, file_id) =
            (state.map(SigningState::compute_progress_digest), FileId::read_from(path)?);
        let is_other_file = self.file_id.is_some_and(|stated_id| !stated_id.is_same_file(file_id));
        self.copied_progress = progress.filter(|_| is_other_file || self.copied_progress == progress);
        Ok(self.copied_progress.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the copy counts as the original")]
    fn detects_a_copy_with_a_reused_inode_number_and_no_birth_time() {
        let directory = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| {
            let path = directory.path().join(name);
            std::fs::write(&path, "segment").unwrap();
            let mut file_id = FileId::read_from(&path).unwrap();
            (file_id.inode_number, file_id.birth_time) = (12, None);
            file_id
        });
        assert!(!original.is_same_file(copy), "the copy counts as the original");
    }
}
