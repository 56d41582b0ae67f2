//! Bounds what the HTTP/2 library holds for DATA frames that no handler has taken. No I/O.
//!
//! The library tells no handler its stream id, so only the number of unread streams is known, and the streams with the
//! largest backlogs stand for them. Flow control shows that a frame was taken once a whole window has followed it.
//!
//! Invariant: while one stream is unread, the traffic that other streams consume adds only a bounded amount.
//! Memory: one entry per open stream.

use foldhash::HashMap;

use super::{
    frames::{FRAME_HEADER_BYTES, FrameHeader},
    sizes::{BUFFER_BYTES, STREAM_WINDOW_BYTES},
};

/// A frame pins its read buffer, which has up to two frames' size, and so as much input before or after it.
const MAX_PINNED_BYTES_PER_FRAME: usize = 4 * BUFFER_BYTES as usize;

#[derive(Clone, Copy, Default)]
pub struct Backlog {
    pub frame_count: usize,
    pub pinned_bytes: usize,
}

#[derive(Default)]
struct StreamBacklog {
    /// `current` replaces `previous` once it has a window of data.
    previous: Backlog,
    current: Backlog,
    current_data_bytes: usize,
    /// The connection's `received_bytes` after the stream's newest frame.
    end_offset: Option<usize>,
}

/// Covers the frames since every request body was last read.
#[derive(Default)]
pub struct UnreadFrames {
    streams: HashMap<u32, StreamBacklog>,
    received_bytes: usize,
}

impl UnreadFrames {
    pub fn record_frame(&mut self, frame: &FrameHeader, is_request_data: bool) {
        self.received_bytes += FRAME_HEADER_BYTES + frame.payload_bytes;
        if !is_request_data {
            return;
        }
        let stream = self.streams.entry(frame.stream_id).or_default();
        if stream.current_data_bytes >= STREAM_WINDOW_BYTES as usize {
            *stream = StreamBacklog { previous: stream.current, ..StreamBacklog::default() };
        }
        let previous_end = stream.end_offset.replace(self.received_bytes);
        let distance = previous_end.map_or(usize::MAX, |offset| self.received_bytes - offset);
        stream.current.frame_count += 1;
        stream.current.pinned_bytes += distance.min(MAX_PINNED_BYTES_PER_FRAME);
        stream.current_data_bytes += frame.get_min_data_bytes();
    }

    pub fn remove_stream(&mut self, stream_id: u32) {
        self.streams.remove(&stream_id);
    }

    /// Returns the most that any `unread_body_count` streams hold. Call it after the handlers have run.
    pub fn update_backlog(&mut self, unread_body_count: usize) -> Backlog {
        if unread_body_count == 0 {
            self.streams.clear();
            return Backlog::default();
        }
        let sum_largest = |get_value: fn(&Backlog) -> usize| {
            let get_total = |stream: &StreamBacklog| get_value(&stream.previous) + get_value(&stream.current);
            let mut values = Vec::from_iter(self.streams.values().map(get_total));
            values.sort_unstable();
            values.iter().rev().take(unread_body_count).sum()
        };
        Backlog {
            frame_count: sum_largest(|backlog| backlog.frame_count),
            pinned_bytes: sum_largest(|backlog| backlog.pinned_bytes),
        }
    }
}
