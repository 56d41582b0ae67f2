//! Framing of the stream channels: a little-endian `u32` length, then the frame.
//!
//! Invariant: a frame is shared with the caller, and counts as retained until the peer has acknowledged it and all
//! earlier data. A reader allocates at most twice the bytes that arrived, or [`MIN_ALLOCATION_BYTES`].

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use quinn_proto::{SendStream, WriteError};
use stockade_types::Channel;

/// The stream channels in descending priority. A channel's index is also its QUIC stream index.
pub(crate) const STREAM_CHANNELS: [Channel; STREAM_COUNT] =
    [Channel::Control, Channel::Batch, Channel::Repair, Channel::Bulk, Channel::Sync];
pub(crate) const STREAM_COUNT: usize = 5;
const LENGTH_BYTES: usize = 4;
const MIN_ALLOCATION_BYTES: usize = 64 * 1024;
/// The allocations of one frame in its queue and inside quinn, which counts only its bytes.
pub(crate) const RETAINED_ENTRY_BYTES: usize = 384;
/// Charged to a queue for each frame, so that empty frames fill it too.
pub(crate) const QUEUE_ENTRY_BYTES: usize = 64;

pub(crate) fn get_stream_index(channel: Channel) -> Option<usize> {
    STREAM_CHANNELS.iter().position(|candidate| *candidate == channel)
}

/// Control and batch frames are on the path of a commit; the other streams yield to them.
pub(crate) fn is_urgent(stream_index: usize) -> bool {
    STREAM_CHANNELS[stream_index] <= Channel::Batch
}

/// Counts a frame in `total_bytes` until its last part is dropped.
struct Reservation {
    size_bytes: usize,
    total_bytes: Arc<AtomicUsize>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

/// A frame's length or its bytes, which quinn drops when they are acknowledged.
struct FramePart<T> {
    bytes: T,
    _reservation: Arc<Reservation>,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for FramePart<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

#[derive(Default)]
pub(crate) struct FrameQueue {
    /// The length and the bytes of each frame.
    frames: VecDeque<(Bytes, Bytes)>,
    retained_bytes: Arc<AtomicUsize>,
    queued_bytes: usize,
    /// Bytes of the first frame, its length included, that were written.
    written_bytes: usize,
}

impl FrameQueue {
    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Returns the memory of the queued and the unacknowledged frames.
    pub fn get_retained_bytes(&self) -> usize {
        self.retained_bytes.load(Relaxed)
    }

    pub fn push_frame(&mut self, frame: Bytes) {
        self.queued_bytes += frame.len() + QUEUE_ENTRY_BYTES;
        let size_bytes = frame.len() + RETAINED_ENTRY_BYTES;
        self.retained_bytes.fetch_add(size_bytes, Relaxed);
        let reservation = Arc::new(Reservation { size_bytes, total_bytes: self.retained_bytes.clone() });
        let length =
            FramePart { bytes: (frame.len() as u32).to_le_bytes(), _reservation: reservation.clone() };
        let frame = FramePart { bytes: frame, _reservation: reservation };
        self.frames.push_back((Bytes::from_owner(length), Bytes::from_owner(frame)));
    }

    /// Returns the size of the partly written frame, or 0.
    pub fn get_started_frame_bytes(&self) -> usize {
        self.frames.front().filter(|_| self.written_bytes > 0).map_or(0, |(_, frame)| frame.len())
    }

    /// Writes about `max_bytes` and returns the count. Starts no frame that is above `max_start_bytes`.
    pub fn write_to(
        &mut self,
        stream: &mut SendStream<'_>,
        max_bytes: usize,
        max_start_bytes: usize,
    ) -> Result<usize, WriteError> {
        let mut total_bytes = 0;
        while total_bytes < max_bytes
            && let Some((length, frame)) = self.frames.front()
            && (self.written_bytes > 0 || frame.len() <= max_start_bytes)
        {
            let start = self.written_bytes.saturating_sub(LENGTH_BYTES);
            let end = frame.len().min(start + (max_bytes - total_bytes));
            let mut chunks = [length.slice(self.written_bytes.min(LENGTH_BYTES)..), frame.slice(start..end)];
            let first_index = usize::from(chunks[0].is_empty());
            let end_index = if start == end { 1 } else { 2 };
            let size_bytes = match stream.write_chunks(&mut chunks[first_index..end_index]) {
                Ok(written) => written.bytes,
                Err(WriteError::Blocked) => break,
                Err(error) => return Err(error),
            };
            total_bytes += size_bytes;
            self.written_bytes += size_bytes;
            if self.written_bytes == LENGTH_BYTES + frame.len() {
                self.queued_bytes -= frame.len() + QUEUE_ENTRY_BYTES;
                self.written_bytes = 0;
                self.frames.pop_front();
            }
        }
        Ok(total_bytes)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("frame of {size_bytes} bytes exceeds the channel's limit of {limit_bytes} bytes")]
pub(crate) struct OversizedFrame {
    size_bytes: usize,
    limit_bytes: usize,
}

#[derive(Default)]
pub(crate) struct FrameReader {
    length: [u8; LENGTH_BYTES],
    length_count: usize,
    frame: Vec<u8>,
}

impl FrameReader {
    pub fn get_partial_bytes(&self) -> usize {
        self.frame.len()
    }

    /// Returns the bytes that complete the current frame, or 0 while its length is unknown.
    pub fn get_missing_bytes(&self) -> usize {
        if self.length_count < LENGTH_BYTES {
            0
        } else {
            u32::from_le_bytes(self.length) as usize - self.frame.len()
        }
    }

    /// Consumes `input` up to the end of the next frame, and returns the frame if it is complete.
    pub fn read_frame(
        &mut self,
        input: &mut &[u8],
        limit_bytes: usize,
    ) -> Result<Option<Bytes>, OversizedFrame> {
        while self.length_count < LENGTH_BYTES {
            let Some(byte) = input.split_off_first() else { return Ok(None) };
            self.length[self.length_count] = *byte;
            self.length_count += 1;
        }
        let size_bytes = u32::from_le_bytes(self.length) as usize;
        if size_bytes > limit_bytes {
            return Err(OversizedFrame { size_bytes, limit_bytes });
        }
        let (piece, remainder) = input.split_at(input.len().min(size_bytes - self.frame.len()));
        *input = remainder;
        let required_bytes = self.frame.len() + piece.len();
        if required_bytes > self.frame.capacity() {
            let capacity = (2 * required_bytes).max(MIN_ALLOCATION_BYTES).min(size_bytes);
            self.frame.reserve_exact(capacity - self.frame.len());
        }
        self.frame.extend_from_slice(piece);
        if self.frame.len() < size_bytes {
            return Ok(None);
        }
        self.length_count = 0;
        Ok(Some(std::mem::take(&mut self.frame).into()))
    }
}
