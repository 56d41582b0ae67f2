//! Answers history requests from stored blocks.
//!
//! Bound for any request: `MAX_HEADERS_PER_RESPONSE` final blocks, or `MAX_BLOCKS_PER_CHUNK` final blocks and
//! `MAX_CHUNK_BYTES` of batches plus one entry. [`super::reconciler::wire`] has the bounds of its requests.

use bytes::Bytes;
use stockade_types::{BlockProof, HistoryReader, HistoryRequest, encode, get_pinned_window};

use super::encoding::{
    DAMAGED_ENTRY_BODY, EntryId, HEADERS_PER_RANGE, MAX_BLOCKS_PER_CHUNK, MAX_CHUNK_BYTES,
    MAX_HEADERS_PER_RESPONSE, append_entry,
};
use super::record_parts::split_record;
use crate::CatchUpRequest;

const RESPONSE_FRAME_TAG: u8 = 2;
/// The tag, the request id, and the byte that is 1 if a body follows.
pub(super) const RESPONSE_PREFIX_BYTES: usize = 10;

/// Returns a complete response frame of at most `max_frame_bytes`. It says `Missing` if the data is unavailable.
pub fn build_history_response(
    reader: &dyn HistoryReader,
    request_id: u64,
    request: impl Into<CatchUpRequest>,
    max_frame_bytes: usize,
) -> Bytes {
    let mut frame = encode(&(RESPONSE_FRAME_TAG, request_id, true));
    match request.into() {
        CatchUpRequest::History(HistoryRequest::Headers { first_height }) => {
            append_headers(&mut frame, reader, first_height, max_frame_bytes);
        }
        CatchUpRequest::History(HistoryRequest::Batches { height, first_entry, entry_count }) => {
            append_entries(&mut frame, reader, (height, first_entry), entry_count, max_frame_bytes);
        }
        CatchUpRequest::History(HistoryRequest::SnapshotPart { digest, chunk_index }) => {
            frame.extend(reader.read_snapshot_part(digest, chunk_index).unwrap_or_default());
        }
        CatchUpRequest::History(HistoryRequest::RecordPart { height, part_index }) => {
            // The requester would count an unconfirmed record toward `f + 1`.
            let block = reader.read_final_block(height).filter(|block| !block.is_unconfirmed());
            let parts = block.map(|block| split_record(&block)).unwrap_or_default();
            frame.extend_from_slice(parts.get(part_index as usize).map_or(&[], |part| part));
        }
        CatchUpRequest::Blocks(request) => frame.extend(request.read_response(reader)),
        CatchUpRequest::Results(request) => {
            frame.extend(reader.read_result_response(request).unwrap_or_default())
        }
        CatchUpRequest::PinnedSummaries { last_height } => {
            let summaries =
                get_pinned_window(last_height).map(|height| reader.read_unverified_summary(height));
            frame.extend(summaries.collect::<Option<Vec<_>>>().iter().flat_map(encode));
        }
        CatchUpRequest::EpochProof { .. } | CatchUpRequest::Artifact { .. } => {}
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
    let (mut headers, mut summaries) = (Vec::new(), Vec::new());
    let mut newest_certified = None;
    let mut frame_bytes = frame.len() + 2 * size_of::<u32>();
    for height in first_height..first_height.saturating_add(MAX_HEADERS_PER_RESPONSE) {
        let Some(block) = reader.read_final_block(height) else { break };
        frame_bytes += encode(&(&block.header, block.summary)).len();
        let certificate_bytes = block.certificate.as_ref().map_or(0, |certificate| encode(certificate).len());
        if frame_bytes + certificate_bytes > max_frame_bytes {
            break;
        }
        headers.push(block.header.clone());
        summaries.push(block.summary);
        if let Some(certificate) = &block.certificate {
            newest_certified = Some((headers.len(), certificate.clone()));
        }
        let is_complete = block.certificate.is_some() && headers.len() as u64 >= HEADERS_PER_RANGE;
        if is_complete || block.header.next_epoch.is_some() {
            break;
        }
    }
    if let Some((header_count, certificate)) = newest_certified {
        summaries.truncate(header_count);
        let proof = BlockProof { summaries, certificate: (*certificate).clone() };
        frame.extend(encode(&(&headers[..header_count], proof)));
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
                // A block that was pruned between these reads is not damaged.
                if frame.len() == RESPONSE_PREFIX_BYTES && reader.read_final_block(height).is_some() {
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
