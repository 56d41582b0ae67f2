//! Framing of the stream channels: a little-endian `u32` length, then the frame.
//!
//! Invariant: a frame is shared with the caller, and counts as retained until the peer has acknowledged it and all
//! earlier data. A frame above [`MAX_PART_BYTES`] is copied into parts that are released one by one, so the next
//! one can follow it without a pause. A reader allocates [`PIECE_BYTES`] at a time, and counts all of them.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::{Buf, Bytes};
use quinn_proto::{SendStream, WriteError};
use stockade_types::Channel;

/// The stream channels in descending priority. A channel's index is also its QUIC stream index.
pub(crate) const STREAM_CHANNELS: [Channel; STREAM_COUNT] =
    [Channel::Control, Channel::Batch, Channel::Repair, Channel::Bulk, Channel::Sync];
pub(crate) const STREAM_COUNT: usize = 5;
const LENGTH_BYTES: usize = 4;
const PIECE_BYTES: usize = 64 * 1024;
const MAX_PART_BYTES: usize = 640 * 1024;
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

/// A frame's length or some of its bytes. It counts in `total_bytes` until quinn drops it.
struct FramePart<T> {
    bytes: T,
    size_bytes: usize,
    total_bytes: Arc<AtomicUsize>,
}

impl<T> Drop for FramePart<T> {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for FramePart<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

#[derive(Default)]
pub(crate) struct FrameQueue {
    /// The unwritten bytes of all frames. No part is empty.
    parts: VecDeque<Bytes>,
    frame_sizes: VecDeque<usize>,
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
        self.frame_sizes.push_back(frame.len());
        self.push_part((frame.len() as u32).to_le_bytes(), RETAINED_ENTRY_BYTES);
        if frame.len() > MAX_PART_BYTES {
            frame.chunks(MAX_PART_BYTES / 4).for_each(|part| self.push_part(part.to_vec(), part.len()));
        } else if !frame.is_empty() {
            self.push_part(frame.clone(), frame.len());
        }
    }

    fn push_part(&mut self, bytes: impl AsRef<[u8]> + Send + 'static, size_bytes: usize) {
        self.retained_bytes.fetch_add(size_bytes, Relaxed);
        let total_bytes = self.retained_bytes.clone();
        self.parts.push_back(Bytes::from_owner(FramePart { bytes, size_bytes, total_bytes }));
    }

    /// Returns the size of the partly written frame, or 0.
    pub fn get_started_frame_bytes(&self) -> usize {
        self.frame_sizes.front().copied().filter(|_| self.written_bytes > 0).unwrap_or(0)
    }

    /// Writes at most `max_bytes` and returns the count. Starts no frame that is above `max_start_bytes`.
    pub fn write_to(
        &mut self,
        stream: &mut SendStream<'_>,
        max_bytes: usize,
        max_start_bytes: usize,
    ) -> Result<usize, WriteError> {
        let mut total_bytes = 0;
        while total_bytes < max_bytes
            && let Some((part, &frame_bytes)) = self.parts.front_mut().zip(self.frame_sizes.front())
            && (self.written_bytes > 0 || frame_bytes <= max_start_bytes)
        {
            let chunk = part.slice(..part.len().min(max_bytes - total_bytes));
            let size_bytes = match stream.write_chunks(&mut [chunk]) {
                Ok(written) => written.bytes,
                Err(WriteError::Blocked) => break,
                Err(error) => return Err(error),
            };
            part.advance(size_bytes);
            self.parts.pop_front_if(|part| part.is_empty());
            total_bytes += size_bytes;
            self.written_bytes += size_bytes;
            if self.written_bytes == LENGTH_BYTES + frame_bytes {
                self.queued_bytes -= frame_bytes + QUEUE_ENTRY_BYTES;
                self.written_bytes = 0;
                self.frame_sizes.pop_front();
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
    /// All but the last have [`PIECE_BYTES`].
    pieces: Vec<Vec<u8>>,
    received_bytes: usize,
}

impl FrameReader {
    /// Returns the memory of the incomplete frame.
    pub fn get_partial_bytes(&self) -> usize {
        self.pieces.last().map_or(0, |last| self.received_bytes - last.len() + last.capacity())
    }

    /// Returns the bytes that complete the current frame, or 0 while its length is unknown.
    pub fn get_missing_bytes(&self) -> usize {
        if self.length_count < LENGTH_BYTES {
            0
        } else {
            u32::from_le_bytes(self.length) as usize - self.received_bytes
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
        while self.received_bytes < size_bytes {
            if input.is_empty() {
                return Ok(None);
            }
            let piece_index = self.received_bytes / PIECE_BYTES;
            let piece_bytes = PIECE_BYTES.min(size_bytes - piece_index * PIECE_BYTES);
            if piece_index == self.pieces.len() {
                self.pieces.push(Vec::with_capacity(piece_bytes));
            }
            let piece = &mut self.pieces[piece_index];
            let (bytes, remainder) = input.split_at(input.len().min(piece_bytes - piece.len()));
            piece.extend_from_slice(bytes);
            self.received_bytes += bytes.len();
            *input = remainder;
        }
        (self.length_count, self.received_bytes) = (0, 0);
        let frame = if self.pieces.len() == 1 { self.pieces.swap_remove(0) } else { self.pieces.concat() };
        self.pieces.clear();
        Ok(Some(frame.into()))
    }
}
