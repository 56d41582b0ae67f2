//! Detects that a data directory is a file copy, whose signing state may be outdated.
//!
//! Invariant: a directory counts as a copy from the moment its newest segment is another file than the one that was
//! created, until the replica has signed on it or has given up its state, or an operator adopts it. A device snapshot and
//! an overwrite in place keep the file, so they are not detected.
//! Memory: none.

use std::{ffi::c_long, fmt, fs::File, io, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::{
    fs::{AtFlags, CWD, StatxFlags, statx},
    ioctl::{Opcode, Updater, ioctl, opcode},
};
use stockade_types::{Digest, SigningState};

use crate::{StorageError, error::IoContext};

/// Inode numbers are reused, so the birth time or the generation is needed too. The device number can change at boot, so it
/// is not used.
#[derive(Clone, Copy, Debug)]
pub struct FileId {
    inode_number: u64,
    /// Seconds and nanoseconds. `None` if the file system stores none.
    birth_time: Option<(i64, u32)>,
    /// It changes when the inode number is reused. It is encoded only without a birth time.
    generation: Option<u64>,
}

/// The encoding after the inode number. The first two variants are that of `birth_time`.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredOrigin {
    Unknown,
    BirthTime((i64, u32)),
    Generation(u64),
}

impl BorshSerialize for FileId {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let origin =
            self.birth_time.map(StoredOrigin::BirthTime).or(self.generation.map(StoredOrigin::Generation));
        (self.inode_number, origin.unwrap_or(StoredOrigin::Unknown)).serialize(writer)
    }
}

impl BorshDeserialize for FileId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (inode_number, origin) = BorshDeserialize::deserialize_reader(reader)?;
        let (birth_time, generation) = match origin {
            StoredOrigin::Unknown => (None, None),
            StoredOrigin::BirthTime(time) => (Some(time), None),
            StoredOrigin::Generation(generation) => (None, Some(generation)),
        };
        Ok(Self { inode_number, birth_time, generation })
    }
}

/// Returns `None` if the file system states none.
#[expect(unsafe_code, reason = "no dependency has a safe call of `FS_IOC_GETVERSION`")]
fn read_generation(file: &File) -> Option<u64> {
    const FS_IOC_GETVERSION: Opcode = opcode::read::<c_long>(b'v', 1);
    let mut generation: c_long = 0;
    // SAFETY: the call writes at most a `long`, and any value is valid. Most file systems write only an `int`.
    unsafe { ioctl(file, Updater::<FS_IOC_GETVERSION, c_long>::new(&mut generation)) }.ok()?;
    Some(generation as u64)
}

impl FileId {
    pub fn read_from(path: &Path) -> Result<Self, StorageError> {
        let status = statx(CWD, path, AtFlags::empty(), StatxFlags::INO | StatxFlags::BTIME)
            .add_context("inspect", path)?;
        let has_birth_time = StatxFlags::from_bits_retain(status.stx_mask).contains(StatxFlags::BTIME);
        let birth_time = has_birth_time.then_some((status.stx_btime.tv_sec, status.stx_btime.tv_nsec));
        let generation = read_generation(&File::open(path).add_context("open", path)?);
        Ok(Self { inode_number: status.stx_ino, birth_time, generation })
    }

    fn is_same_file(self, other: Self) -> bool {
        self.inode_number == other.inode_number
            && self.birth_time.zip(other.birth_time).is_none_or(|(own, other)| own == other)
            && self.generation.zip(other.generation).is_none_or(|(own, other)| own == other)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seconds, nanoseconds) = self.birth_time.unwrap_or_default();
        write!(formatter, "{}@{seconds}.{nanoseconds:09}", self.inode_number)?;
        let generation = self.generation.filter(|_| self.birth_time.is_none());
        generation.map_or(Ok(()), |generation| write!(formatter, "+{generation}"))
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
    fn detects_a_copy_with_a_reused_inode_number_and_no_birth_time() {
        let directory = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| {
            let path = directory.path().join(name);
            std::fs::write(&path, "segment").unwrap();
            let mut file_id = FileId::read_from(&path).unwrap();
            (file_id.inode_number, file_id.birth_time) = (12, None);
            file_id
        });
        let stored: FileId = borsh::from_slice(&borsh::to_vec(&original).unwrap()).unwrap();
        assert!(stored.is_same_file(original));
        assert!(!stored.is_same_file(copy), "the copy counts as the original");
    }

    #[test]
    fn reads_the_ids_of_earlier_releases() {
        let file_id = FileId { inode_number: 12, birth_time: Some((5, 6)), generation: Some(7) };
        assert_eq!(borsh::to_vec(&file_id).unwrap(), borsh::to_vec(&(12u64, file_id.birth_time)).unwrap());
        let stored: FileId =
            borsh::from_slice(&borsh::to_vec(&(12u64, None::<(i64, u32)>)).unwrap()).unwrap();
        assert!(stored.is_same_file(file_id));
    }
}
