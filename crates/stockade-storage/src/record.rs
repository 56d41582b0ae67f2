//! Framing of log records.
//!
//! A record is a 16-byte header and a body. The header holds the kind (1 byte), a header checksum (3 bytes), the
//! body length (4 bytes) and a body checksum (8 bytes).
//! Invariant: both checksums depend on the record's position and the directory's salt, so a scan can search byte
//! by byte for the next record after padding or damage without accepting anything that was not written there.
//! Memory: a scan buffers 1 MiB or one record.

use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::disk::{AttachedFile, Disk, SECTOR_BYTES};

pub const RECORD_HEADER_BYTES: usize = 16;
/// The size of an encoded [`Location`].
pub const LOCATION_BYTES: usize = 12;
pub const MAX_RECORD_BODY_BYTES: usize = 1 << 30;
const SCAN_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    Manifest = 1,
    Batch,
    Proposal,
    Final,
    Checkpoint,
    EpochProof,
    Proof,
}

/// Where a record is. Positions count bytes across all segments and are never reused once synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub position: u64,
    /// Includes the header. The default location, of length 0, names no record.
    pub length: u32,
}

fn encode_prefix(disk: &Disk, position: u64, kind: RecordKind, body_length: u32) -> [u8; 8] {
    let fields = kind as u64 | u64::from(body_length) << 32;
    (fields | disk.compute_checksum(position, &fields.to_le_bytes()) & 0xFFFF_FF00).to_le_bytes()
}

/// Appends the record whose body is the concatenation of `parts`, at most [`MAX_RECORD_BODY_BYTES`] long.
pub fn encode_record(
    disk: &Disk,
    buffer: &mut Vec<u8>,
    position: u64,
    kind: RecordKind,
    parts: &[&[u8]],
) -> Location {
    let start = buffer.len();
    // With space for the padding, a large record does not double the buffer.
    buffer.reserve(RECORD_HEADER_BYTES + parts.iter().map(|part| part.len()).sum::<usize>() + SECTOR_BYTES);
    buffer.extend_from_slice(&[0; RECORD_HEADER_BYTES]);
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
    let (header, body) = buffer[start..].split_at_mut(RECORD_HEADER_BYTES);
    header[..8].copy_from_slice(&encode_prefix(disk, position, kind, body.len() as u32));
    header[8..].copy_from_slice(&disk.compute_checksum(position, body).to_le_bytes());
    Location { position, length: (RECORD_HEADER_BYTES + body.len()) as u32 }
}

/// Returns the kind and the total length of the record that starts `bytes`, if its header is intact.
fn verify_header(disk: &Disk, position: u64, bytes: &[u8]) -> Option<(RecordKind, usize)> {
    use RecordKind::*;
    let prefix: &[u8; 8] = bytes.first_chunk()?;
    let kind_index = usize::from(prefix[0]).checked_sub(1)?;
    let kind = *[Manifest, Batch, Proposal, Final, Checkpoint, EpochProof, Proof].get(kind_index)?;
    let body_length = (u64::from_le_bytes(*prefix) >> 32) as u32;
    (*prefix == encode_prefix(disk, position, kind, body_length))
        .then_some((kind, RECORD_HEADER_BYTES + body_length as usize))
}

/// Returns the body of `record` if it is an intact record of `kind` at `position`.
pub fn verify_record(disk: &Disk, position: u64, kind: RecordKind, record: Bytes) -> Option<Bytes> {
    let is_intact = verify_header(disk, position, &record) == Some((kind, record.len()))
        && disk.verify_unit(position, &record[8..]).is_some();
    is_intact.then(|| record.slice(RECORD_HEADER_BYTES..))
}

/// Visits every intact record in the first `length` bytes of the segment that starts at position `base`.
pub fn scan_records(
    disk: &Disk,
    file: &AttachedFile,
    base: u64,
    length: u64,
    mut visit: impl FnMut(Location, RecordKind, &[u8]) -> ControlFlow<()>,
) {
    let mut window = Window { disk, file, length, start: 0, bytes: Vec::new() };
    let mut offset = crate::commit::COMMIT_AREA_BYTES as u64;
    while let Some(header) = window.read_range(offset, RECORD_HEADER_BYTES) {
        let position = base + offset;
        let record = verify_header(disk, position, header).and_then(|(kind, record_length)| {
            let record = window.read_range(offset, record_length)?;
            Some((kind, record_length, disk.verify_unit(position, &record[8..])?))
        });
        let Some((kind, record_length, body)) = record else {
            offset += 1;
            continue;
        };
        if visit(Location { position, length: record_length as u32 }, kind, body).is_break() {
            return;
        }
        offset += record_length as u64;
    }
}

/// Buffers a file that is read at non-decreasing offsets.
struct Window<'a> {
    disk: &'a Disk,
    file: &'a AttachedFile,
    length: u64,
    start: u64,
    bytes: Vec<u8>,
}

impl Window<'_> {
    fn read_range(&mut self, offset: u64, byte_count: usize) -> Option<&[u8]> {
        let end = offset + byte_count as u64;
        if end > self.length {
            return None;
        }
        if end > self.start + self.bytes.len() as u64 {
            self.start = offset;
            self.bytes.resize(byte_count.max(SCAN_BUFFER_BYTES).min((self.length - offset) as usize), 0);
            self.disk.read_lossy(self.file, &mut self.bytes, offset);
        }
        Some(&self.bytes[(offset - self.start) as usize..][..byte_count])
    }
}
