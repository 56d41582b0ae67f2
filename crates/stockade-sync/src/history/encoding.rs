//! The bodies of history responses, and the limits on which both sides agree.
//!
//! | Request | Body |
//! |---|---|
//! | `Headers` | Borsh `(Vec<BlockHeader>, Certificate)`; the certificate is of the last header |
//! | `Batches` | for each entry: Borsh `(height: u64, entry_index: u16, batches: Vec<Vec<u8>>)`; or [`DAMAGED_ENTRY_BODY`] |
//! | `FinalBlock` | Borsh `FinalBlock`; for a record of several parts, one with empty lists and then the record's digest |
//! | `RecordPart` | One part; see [`super::record_parts`] |
//! | `RecordDigests` | Borsh [`RecordDigests`] |
//! | `RetainedBlocks` | Borsh `Vec<RetainedItem>`, or [`DAMAGED_ENTRY_BODY`] |
//!
//! Entries are split without copying, and without allocating for a count that the sender chose.

use std::{ops::RangeInclusive, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes};
use stockade_types::{Certificate, Digest, MAX_MEMBERS};

/// A `Headers` response normally ends at the first certified block that makes it this long.
pub(crate) const HEADERS_PER_RANGE: u64 = 32;
/// Bound on a `Headers` response, and so on the distance between certified blocks that can be synced.
pub const MAX_HEADERS_PER_RESPONSE: u64 = 1024;
/// Bound on the blocks, empty ones included, that a `Batches` response spans.
pub(super) const MAX_BLOCKS_PER_CHUNK: u64 = 128;
/// A `Batches` response ends with the entry that reaches this size.
pub(crate) const MAX_CHUNK_BYTES: u64 = 512 << 10;
/// Bound on the blocks of a `RecordDigests` response.
pub(super) const MAX_RECORD_DIGESTS: u64 = 256;
/// A `RecordDigests` response has at most one certificate for each aligned run of this many heights.
pub(super) const BLOCKS_PER_CERTIFICATE: u64 = 16;
/// A `RetainedBlocks` response ends with the lowest block of an aligned run of this many heights.
pub(super) const RETAINED_BLOCKS_PER_CHUNK: u64 = 16;

/// The body of a `Batches` or `RetainedBlocks` response whose sender has the block's record, but cannot read the first
/// requested entry or batch.
pub(crate) const DAMAGED_ENTRY_BODY: &[u8] = &[0xff];

/// A block's height and an index into its cut.
pub(super) type EntryId = (u64, u16);

pub(super) fn append_entry(frame: &mut Vec<u8>, (height, entry_index): EntryId, batches: &[Bytes]) {
    frame.put_u64_le(height);
    frame.put_u16_le(entry_index);
    frame.put_u32_le(batches.len() as u32);
    for batch in batches {
        frame.put_u32_le(batch.len() as u32);
        frame.put_slice(batch);
    }
}

/// Returns the entry's id and the number of batches that follow.
pub(super) fn split_entry_prefix(body: &mut Bytes) -> Option<(EntryId, u32)> {
    Some(((body.try_get_u64_le().ok()?, body.try_get_u16_le().ok()?), body.try_get_u32_le().ok()?))
}

pub(super) fn split_batch(body: &mut Bytes) -> Option<Bytes> {
    let length = body.try_get_u32_le().ok()? as usize;
    (length <= body.len()).then(|| body.split_to(length))
}

/// Returns the heights that a `RetainedBlocks` request for `height` covers.
pub(super) fn get_chunk_heights(height: u64) -> RangeInclusive<u64> {
    height - height % RETAINED_BLOCKS_PER_CHUNK..=height
}

/// Describes consecutive stored blocks, in descending order.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RecordDigests {
    pub digests: Vec<Digest>,
    pub certificates: Vec<Arc<Certificate>>,
}

impl RecordDigests {
    /// Returns `None` for a body that is malformed or beyond the limits.
    pub fn decode(body: &[u8]) -> Option<Self> {
        borsh::from_slice(body).ok().filter(|response: &Self| {
            response.digests.len() as u64 <= MAX_RECORD_DIGESTS
                && response.certificates.len() as u64 <= MAX_RECORD_DIGESTS / BLOCKS_PER_CERTIFICATE + 1
                && response.certificates.iter().all(|certificate| certificate.signatures.len() <= MAX_MEMBERS)
        })
    }
}

/// From `index` 0 the parts of a block's record, and then each of its batches.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct RetainedItem {
    pub height: u64,
    pub index: u32,
    pub encoding: Bytes,
}
