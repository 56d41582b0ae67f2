//! The segment that receives appends.
//!
//! Invariant: the file is created sparse at its full length, and every write is padded to a sector boundary. A
//! sector is thus either zero or completely written, and a synced sector never changes.
//! Rationale: a sync that allocates blocks must also write metadata. While syncs are small, the file is therefore
//! zero-filled a short distance ahead. See `journal/storage-sync.md`.

use std::{os::unix::fs::FileExt, path::PathBuf, sync::Arc};

use stockade_types::SigningState;

use crate::{
    StorageError,
    commit::{self, COMMIT_AREA_BYTES, COMPLETION_MARKER, Commit},
    disk::{self, AttachedFile, Disk, SECTOR_BYTES},
    record::{self, Location, RECORD_HEADER_BYTES, RecordKind},
};

/// Buffered records are written once they reach this size.
pub const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// Zeros are written in pieces of this size. Larger pieces delay the next sync, and smaller ones save less.
static ZEROS: [u8; 256 << 10] = [0; _];
/// Zero-filling doubles the written bytes, so it pauses while syncs exceed this size.
const MAX_ZERO_FILLED_SYNC_BYTES: u64 = 64 << 10;
/// Space for the last write's padding and for the completion marker.
const TRAILER_BYTES: usize = 2 * SECTOR_BYTES;

pub struct ActiveSegment {
    disk: Arc<Disk>,
    output: AttachedFile,
    base: u64,
    capacity_bytes: u64,
    written_length: u64,
    zero_filled_length: u64,
    /// Records that follow `written_length`.
    buffer: Vec<u8>,
    /// Blank sectors written since `commit`.
    blank_sector_count: u64,
    /// Size of the records that the last sync covered.
    last_sync_bytes: u64,
    commit: Commit,
    next_sequence: u32,
}

impl ActiveSegment {
    /// Durably creates a segment that starts with two copies of `manifest` and has space for `record_bytes`, and
    /// for a body of that size.
    pub fn create(
        disk: Arc<Disk>,
        path: PathBuf,
        base: u64,
        manifest: &[u8],
        signing_state: Option<SigningState>,
        record_bytes: u64,
    ) -> Result<Self, StorageError> {
        let mut content = vec![0; COMMIT_AREA_BYTES];
        for _ in 0..2 {
            let position = base + content.len() as u64;
            record::encode_record(&disk, &mut content, position, RecordKind::Manifest, &[manifest]);
            content.resize(content.len().next_multiple_of(disk::PAGE_BYTES), 0xFF);
        }
        let length = content.len() as u64;
        let commit =
            Commit { previous_length: length, synced_length: length, blank_sector_count: 0, signing_state };
        content[..COMMIT_AREA_BYTES].copy_from_slice(&commit::encode_commit_area(&disk, base, &commit)?);
        let capacity_bytes = length + record_bytes + (RECORD_HEADER_BYTES + TRAILER_BYTES) as u64;
        let file = disk.retry_while_exhausted(|| {
            disk::create_atomically(&path, |file| {
                file.set_len(capacity_bytes)?;
                file.write_all_at(&content, 0)
            })
        })?;
        // A repeated creation would give the segment another identity than `manifest` states.
        disk.retry_while_exhausted(|| disk::sync_parent_directory(&path))?;
        Ok(Self {
            disk,
            output: AttachedFile::new(file, path)?,
            base,
            capacity_bytes,
            written_length: length,
            zero_filled_length: length,
            buffer: Vec::new(),
            blank_sector_count: 0,
            last_sync_bytes: 0,
            commit,
            next_sequence: commit::FIRST_SEQUENCE,
        })
    }

    pub fn get_signing_state(&self) -> Option<&SigningState> {
        self.commit.signing_state.as_ref()
    }

    pub fn get_written_position(&self) -> u64 {
        self.base + self.written_length
    }

    pub fn has_space(&self, body_bytes: usize) -> bool {
        let needed_bytes = self.buffer.len() + RECORD_HEADER_BYTES + body_bytes + TRAILER_BYTES;
        self.written_length + needed_bytes as u64 <= self.capacity_bytes && self.next_sequence < u32::MAX / 2
    }

    /// The caller has checked [`Self::has_space`].
    pub fn append_record(&mut self, kind: RecordKind, parts: &[&[u8]]) -> Result<Location, StorageError> {
        let position = self.get_written_position() + self.buffer.len() as u64;
        let location = record::encode_record(&self.disk, &mut self.buffer, position, kind, parts);
        if self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.write_buffer()?;
        }
        Ok(location)
    }

    /// Separates the previous record from the next one by `size_bytes` and up to a sector more. The caller has
    /// checked [`Self::has_space`] for that sum.
    pub fn append_padding(&mut self, size_bytes: usize) {
        self.buffer.resize((self.buffer.len() + size_bytes).next_multiple_of(SECTOR_BYTES), 0xFF);
    }

    pub fn write_buffer(&mut self) -> Result<(), StorageError> {
        self.buffer.resize(self.buffer.len().next_multiple_of(SECTOR_BYTES), 0xFF);
        self.disk.write_file(&self.output.file, &self.output.path, &self.buffer, self.written_length)?;
        self.blank_sector_count += commit::count_blank_sectors(&self.buffer);
        self.written_length += self.buffer.len() as u64;
        self.buffer.clear();
        self.buffer.shrink_to(4 * WRITE_BUFFER_BYTES);
        Ok(())
    }

    /// Makes the appended records and `signing_state` durable. `None` keeps the current signing state.
    pub fn sync_records(&mut self, signing_state: Option<SigningState>) -> Result<(), StorageError> {
        self.write_buffer()?;
        if signing_state.is_none() && self.written_length == self.commit.synced_length {
            return Ok(());
        }
        let mut previous_length = self.commit.synced_length;
        self.last_sync_bytes = self.written_length - previous_length;
        if self.last_sync_bytes > 0
            && signing_state.as_ref().is_some_and(|state| !self.commit.can_take_over(state))
        {
            disk::sync_file(&self.output.file, &self.output.path)?;
            (previous_length, self.blank_sector_count) = (self.written_length, 0);
        }
        self.commit = Commit {
            previous_length,
            synced_length: self.written_length,
            blank_sector_count: std::mem::take(&mut self.blank_sector_count),
            signing_state: signing_state.or(self.commit.signing_state.take()),
        };
        let slot = commit::encode_slot(&self.disk, self.base, self.next_sequence, &self.commit, 1)?;
        self.disk.write_file(
            &self.output.file,
            &self.output.path,
            &slot,
            commit::get_slot_offset(self.next_sequence),
        )?;
        self.next_sequence += 1;
        disk::sync_file(&self.output.file, &self.output.path)?;
        self.output.check_path()?;
        self.disk.write_file(&self.output.file, &self.output.path, &COMPLETION_MARKER, self.written_length)
    }

    /// Writes zeros beyond the completion marker if few are left. Called between syncs.
    pub fn zero_fill_ahead(&mut self) -> Result<(), StorageError> {
        // Replicas write the same data, so the distance is randomized to spread those that share a disk.
        let jitter_bytes = self.disk.compute_checksum(self.zero_filled_length, &[]) % ZEROS.len() as u64;
        if self.last_sync_bytes > MAX_ZERO_FILLED_SYNC_BYTES
            || self.zero_filled_length > self.written_length + MAX_ZERO_FILLED_SYNC_BYTES + jitter_bytes
        {
            return Ok(());
        }
        let marker_end = self.written_length + SECTOR_BYTES as u64;
        let offset = self.zero_filled_length.max(marker_end.next_multiple_of(disk::PAGE_BYTES as u64));
        let length = self.capacity_bytes.saturating_sub(offset).min(ZEROS.len() as u64);
        self.zero_filled_length = offset + length;
        self.disk.write_file(&self.output.file, &self.output.path, &ZEROS[..length as usize], offset)
    }
}
