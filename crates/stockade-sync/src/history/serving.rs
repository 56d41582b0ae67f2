//! Answers history requests from stored blocks.
//!
//! Bound for any request: `MAX_HEADERS_PER_RESPONSE` final blocks, or `MAX_BLOCKS_PER_CHUNK` final blocks and
//! `MAX_CHUNK_BYTES` of batches plus one entry, or twice that size plus one record part or batch.

use std::{ops::Range, rc::Rc, sync::Arc};

use bytes::Bytes;
use stockade_types::{Digest, FinalBlock, HistoryReader, HistoryRequest, encode};

use super::encoding::{
    BLOCKS_PER_CERTIFICATE, DAMAGED_ENTRY_BODY, EntryId, HEADERS_PER_RANGE, MAX_BLOCKS_PER_CHUNK,
    MAX_CHUNK_BYTES, MAX_HEADERS_PER_RESPONSE, MAX_RECORD_DIGESTS, RecordDigests, RetainedItem, append_entry,
    get_chunk_heights,
};
use super::record_parts::{compute_record_digest, encode_final_block, split_record};
use crate::SyncRequest;

const RESPONSE_FRAME_TAG: u8 = 2;
/// The tag, the request id, and the byte that is 1 if a body follows.
pub(super) const RESPONSE_PREFIX_BYTES: usize = 10;

/// Treats an unconfirmed record as absent, since a requester would count it toward `f + 1`, or blame its sender.
struct ConfirmedHistory<'a>(&'a dyn HistoryReader);

impl HistoryReader for ConfirmedHistory<'_> {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.0.read_final_block(height).filter(|block| !block.is_unconfirmed())
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        self.0.read_batches(height, batch_indexes)
    }

    fn read_snapshot_part(&self, digest: Digest, chunk_index: Option<u32>) -> Option<Vec<u8>> {
        self.0.read_snapshot_part(digest, chunk_index)
    }
}

/// Returns a complete response frame of at most `max_frame_bytes`. It says `Missing` if the data is unavailable.
pub fn build_history_response(
    reader: &dyn HistoryReader,
    request_id: u64,
    request: impl Into<SyncRequest>,
    max_frame_bytes: usize,
) -> Bytes {
    let mut frame = encode(&(RESPONSE_FRAME_TAG, request_id, true));
    let request: SyncRequest = request.into();
    // The requester verifies headers and batches without the record.
    let is_self_verifying = matches!(
        request,
        SyncRequest::History(HistoryRequest::Headers { .. } | HistoryRequest::Batches { .. })
    );
    let reader =
        if is_self_verifying || request.allows_unconfirmed() { reader } else { &ConfirmedHistory(reader) };
    match request {
        SyncRequest::History(HistoryRequest::Headers { first_height }) => {
            append_headers(&mut frame, reader, first_height, max_frame_bytes);
        }
        SyncRequest::History(HistoryRequest::Batches { height, first_entry, entry_count }) => {
            append_entries(&mut frame, reader, (height, first_entry), entry_count, max_frame_bytes);
        }
        SyncRequest::History(HistoryRequest::SnapshotPart { digest, chunk_index }) => {
            frame.extend(reader.read_snapshot_part(digest, chunk_index).unwrap_or_default());
        }
        SyncRequest::History(HistoryRequest::FinalBlock { height }) => {
            frame.extend(
                reader.read_final_block(height).map(|block| encode_final_block(&block)).unwrap_or_default(),
            );
        }
        SyncRequest::History(HistoryRequest::RecordPart { height, part_index }) => {
            let parts = reader.read_final_block(height).map(|block| split_record(&block)).unwrap_or_default();
            frame.extend_from_slice(parts.get(part_index as usize).map_or(&[], |part| part));
        }
        SyncRequest::RecordDigests { last_height, .. } => {
            append_record_digests(&mut frame, reader, last_height)
        }
        SyncRequest::RetainedBlocks { height, first_item, .. } => {
            append_retained_blocks(&mut frame, reader, height, first_item)
        }
        SyncRequest::EpochProof { .. } | SyncRequest::Artifact { .. } => {}
    }
    if frame.len() == RESPONSE_PREFIX_BYTES || frame.len() > max_frame_bytes {
        frame = encode(&(RESPONSE_FRAME_TAG, request_id, false));
    }
    frame.into()
}

fn append_headers(
    frame: &mut Vec<u8>,
    reader: &dyn HistoryReader,
    first_height: u64,
    max_frame_bytes: usize,
) {
    let mut headers = Vec::new();
    let mut newest_certified = None;
    let mut frame_bytes = frame.len() + size_of::<u32>();
    for height in first_height..first_height.saturating_add(MAX_HEADERS_PER_RESPONSE) {
        let Some(block) = reader.read_final_block(height) else { break };
        frame_bytes += encode(&block.header).len();
        let certificate_bytes = block.certificate.as_ref().map_or(0, |certificate| encode(certificate).len());
        if frame_bytes + certificate_bytes > max_frame_bytes {
            break;
        }
        headers.push(block.header.clone());
        if let Some(certificate) = &block.certificate {
            newest_certified = Some((headers.len(), certificate.clone()));
        }
        let is_complete = block.certificate.is_some() && headers.len() as u64 >= HEADERS_PER_RANGE;
        if is_complete || block.header.next_epoch.is_some() {
            break;
        }
    }
    if let Some((header_count, certificate)) = newest_certified {
        frame.extend(encode(&(&headers[..header_count], certificate)));
    }
}

/// Appends the longest prefix of whole entries that is readable and within the limits.
fn append_entries(
    frame: &mut Vec<u8>,
    reader: &dyn HistoryReader,
    (first_height, first_entry): EntryId,
    mut remaining_count: u16,
    max_frame_bytes: usize,
) {
    for height in first_height..first_height.saturating_add(MAX_BLOCKS_PER_CHUNK) {
        let Some(block) = reader.read_final_block(height).filter(|_| remaining_count > 0) else { return };
        let skipped_count = if height == first_height { usize::from(first_entry) } else { 0 };
        // Only a false unconfirmed record is unsorted. Its entries would be blamable.
        if (height == first_height && skipped_count >= block.header.cut.len())
            || !block.batches.is_sorted_by_key(|batch| batch.lane)
        {
            return;
        }
        for (entry_index, tip) in block.header.cut.iter().enumerate().skip(skipped_count) {
            let batch_indexes = block.batches.partition_point(|batch| batch.lane < tip.lane)
                ..block.batches.partition_point(|batch| batch.lane <= tip.lane);
            let Some(batches) = reader.read_batches(height, batch_indexes) else {
                if frame.len() == RESPONSE_PREFIX_BYTES {
                    frame.extend_from_slice(DAMAGED_ENTRY_BODY);
                }
                return;
            };
            let previous_length = frame.len();
            append_entry(frame, (height, entry_index as u16), &batches);
            if frame.len() > max_frame_bytes {
                return frame.truncate(previous_length);
            }
            remaining_count -= 1;
            if remaining_count == 0 || frame.len() as u64 >= MAX_CHUNK_BYTES {
                return;
            }
        }
    }
}

fn append_record_digests(frame: &mut Vec<u8>, reader: &dyn HistoryReader, last_height: u64) {
    let (mut response, mut certified_slot) = (RecordDigests::default(), None);
    let heights = (1..=last_height).rev().take(MAX_RECORD_DIGESTS as usize);
    for block in heights.map_while(|height| reader.read_final_block(height)) {
        response.digests.push(compute_record_digest(&block));
        let slot = Some(block.header.height / BLOCKS_PER_CERTIFICATE);
        if let Some(certificate) = block.certificate.as_ref().filter(|_| slot != certified_slot) {
            response.certificates.push(certificate.clone());
            certified_slot = slot;
        }
    }
    if !response.digests.is_empty() {
        frame.extend(encode(&response));
    }
}

/// Appends the longest readable prefix of the chunk's items, up to twice the usual size of a chunk.
fn append_retained_blocks(
    frame: &mut Vec<u8>,
    reader: &dyn HistoryReader,
    last_height: u64,
    first_item: u32,
) {
    let blocks = get_chunk_heights(last_height).rev().map_while(|height| reader.read_final_block(height));
    let item_ids = blocks.flat_map(|block| {
        let first_index = if block.header.height == last_height { first_item as usize } else { 0 };
        let parts: Rc<[Bytes]> = split_record(&block).into();
        (first_index..parts.len() + block.batches.len())
            .map(move |index| (block.clone(), parts.clone(), index))
    });
    let (mut items, mut size_bytes) = (Vec::new(), 0);
    for (block, parts, index) in item_ids {
        let height = block.header.height;
        let encoding = match index.checked_sub(parts.len()) {
            None => Some(parts[index].clone()),
            Some(batch_index) => reader
                .read_batches(height, batch_index..batch_index + 1)
                .and_then(|mut batches| batches.pop()),
        };
        let Some(encoding) = encoding else {
            if items.is_empty() && height == last_height {
                frame.extend_from_slice(DAMAGED_ENTRY_BODY);
            }
            break;
        };
        size_bytes += encoding.len() as u64;
        items.push(RetainedItem { height, index: index as u32, encoding });
        if size_bytes >= 2 * MAX_CHUNK_BYTES {
            break;
        }
    }
    if !items.is_empty() {
        frame.extend(encode(&items));
    }
}
