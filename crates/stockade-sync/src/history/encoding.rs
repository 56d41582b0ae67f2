//! The bodies of history responses, and the limits on which both sides agree.
//!
//! | Request | Body |
//! |---|---|
//! | `Headers` | Borsh `(Vec<BlockHeader>, BlockProof)`, with one summary per header |
//! | `Batches` | for each entry: Borsh `(height: u64, entry_index: u16, batches: Vec<Vec<u8>>)`; or [`DAMAGED_ENTRY_BODY`] |
//! | `RecordPart` | One part; see [`super::record_parts`] |
//! | `Blocks` | See [`super::reconciler::wire`] |
//!
//! Entries are split without copying, and without allocating for a count that the sender chose.

use bytes::{Buf, BufMut, Bytes};

/// A `Headers` response normally ends at the first certified block that makes it this long.
pub(crate) const HEADERS_PER_RANGE: u64 = 32;
/// Bound on a `Headers` response, and so on the distance between certified blocks that can be fetched.
pub const MAX_HEADERS_PER_RESPONSE: u64 = 1024;
/// Bound on the blocks, empty ones included, that a `Batches` response spans.
pub(super) const MAX_BLOCKS_PER_CHUNK: u64 = 128;
/// A `Batches` response ends with the entry that reaches this size.
pub(crate) const MAX_CHUNK_BYTES: u64 = 512 << 10;

/// The body of a `Batches` response whose sender has the block's record, but cannot read the first requested entry.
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
