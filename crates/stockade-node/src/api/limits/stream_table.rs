//! Mirrors the HTTP/2 library's table of streams, which it does not report and never shrinks. No I/O.
//!
//! Invariant: until it closes, a connection is charged for the largest table that it ever had, beyond
//! [`PREPAID_TABLE_BYTES`]. Admitted requests always leave space for one more stream, in which a request is refused.
//! Memory: one id per open stream, and one time per retained stream.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use foldhash::HashSet;
use tokio::time::Instant;

use super::{
    budget::{Budget, Charge},
    error::ApiError,
    frames::{DATA, FrameHeader, HEADERS, RST_STREAM},
    sizes::{MAX_CONCURRENT_STREAMS, PREPAID_TABLE_BYTES, STREAM_BYTES},
    unread_frames::UnreadFrames,
};

/// The library retains a stream that it has reset, to ignore the frames that were in flight. hyper cannot set these.
const RETENTION: Duration = Duration::from_secs(5);
const MAX_RETAINED_STREAMS: usize = 2 * MAX_CONCURRENT_STREAMS as usize;
const RETAINED_STREAM_BYTES: usize = 768;
/// The library's entry for a DATA frame that no handler has taken.
const UNREAD_FRAME_BYTES: usize = 256;
/// An eighth of the small DATA frames for refused requests after which the library closes a connection.
const MAX_RESET_STREAMS: u64 = 1 << 19;
/// Admitted requests get this share of the limit. The rest is for the streams of refused ones.
const ADMITTED_PERCENT: usize = 75;
/// A connection is worth replacing if that releases this many streams, and most of its charge.
const MIN_RELEASED_STREAMS: usize = 16;

pub struct StreamTable {
    budget: Arc<Budget>,
    charge: Charge,
    newest_stream_id: u32,
    /// The streams whose last frame is not written.
    open_stream_ids: HashSet<u32>,
    /// Frames for streams that are not open, since writes became blocked. Each can leave an entry in the send queue.
    queued_reset_count: usize,
    unread_frames: UnreadFrames,
    /// The most DATA frames that no handler has taken.
    unread_frame_count: usize,
    sent_reset_count: u64,
    /// When each retained stream was reset, oldest first.
    reset_times: VecDeque<Instant>,
    peak_bytes: usize,
    /// The part of `peak_bytes` that admitted requests may use.
    admitted_bytes: usize,
}

impl StreamTable {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self {
            charge: budget.force_charge(0),
            budget,
            newest_stream_id: 0,
            open_stream_ids: HashSet::default(),
            queued_reset_count: 0,
            unread_frames: UnreadFrames::default(),
            unread_frame_count: 0,
            sent_reset_count: 0,
            reset_times: VecDeque::new(),
            peak_bytes: PREPAID_TABLE_BYTES,
            admitted_bytes: PREPAID_TABLE_BYTES,
        }
    }

    fn get_used_bytes(&self) -> usize {
        (self.open_stream_ids.len() + self.queued_reset_count) * STREAM_BYTES
            + self.reset_times.len() * RETAINED_STREAM_BYTES
            + self.unread_frame_count * UNREAD_FRAME_BYTES
    }

    fn raise_peak(&mut self, size_bytes: usize) {
        self.charge.force_increase(size_bytes.saturating_sub(self.peak_bytes));
        self.peak_bytes = self.peak_bytes.max(size_bytes);
    }

    /// Returns how many more frames may be received, if each of them adds an entry.
    pub fn count_free_entries(&self) -> usize {
        (self.peak_bytes - self.get_used_bytes() + self.budget.get_capacity()) / STREAM_BYTES
    }

    /// Returns whether the frame ends a stream or names a closed one, which can make the library queue a reset.
    pub fn record_received(&mut self, frame: &FrameHeader) -> bool {
        let is_reset = match frame.stream_id {
            0 => false,
            id if frame.kind == HEADERS && id > self.newest_stream_id => {
                self.newest_stream_id = id;
                !self.open_stream_ids.insert(id)
            }
            id if frame.kind == RST_STREAM => self.remove_stream(id),
            id => !self.open_stream_ids.contains(&id),
        };
        self.queued_reset_count += usize::from(is_reset);
        self.unread_frames
            .record_frame(frame, frame.kind == DATA && self.open_stream_ids.contains(&frame.stream_id));
        self.unread_frame_count += usize::from(frame.kind == DATA);
        self.raise_peak(self.get_used_bytes());
        is_reset
    }

    /// Returns whether the stream was open.
    fn remove_stream(&mut self, stream_id: u32) -> bool {
        self.unread_frames.remove_stream(stream_id);
        self.open_stream_ids.remove(&stream_id)
    }

    pub fn record_sent(&mut self, frame: &FrameHeader) {
        if frame.is_last() {
            self.remove_stream(frame.stream_id);
        }
        self.sent_reset_count += u64::from(frame.kind == RST_STREAM);
        if frame.kind == RST_STREAM && self.reset_times.len() < MAX_RETAINED_STREAMS {
            self.reset_times.push_back(Instant::now());
            self.raise_peak(self.get_used_bytes());
        }
    }

    /// Call it once the library has had a turn in which the socket took every write.
    pub fn record_flush(&mut self) {
        self.queued_reset_count = 0;
    }

    /// Call it once the handlers have run. Returns the most input that the frames of the unread bodies pin.
    pub fn record_bodies_read(&mut self, unread_body_count: usize) -> usize {
        let backlog = self.unread_frames.update_backlog(unread_body_count);
        self.unread_frame_count = self.unread_frame_count.min(backlog.frame_count);
        backlog.pinned_bytes
    }

    /// Returns whether the connection must be replaced before the library closes it.
    pub fn has_too_many_resets(&self) -> bool {
        self.sent_reset_count > MAX_RESET_STREAMS
    }

    pub fn remove_expired(&mut self) {
        while self.reset_times.pop_front_if(|reset_at| reset_at.elapsed() > RETENTION).is_some() {}
    }

    /// Decides whether the requests of the open streams may start.
    pub fn admit_streams(&mut self) -> Result<(), ApiError> {
        let required_bytes = (self.open_stream_ids.len() + 1) * STREAM_BYTES;
        if required_bytes > self.admitted_bytes {
            self.budget.check_capacity(required_bytes.saturating_sub(self.peak_bytes), ADMITTED_PERCENT)?;
            self.admitted_bytes = required_bytes;
            self.raise_peak(required_bytes);
        }
        Ok(())
    }

    /// Returns whether most of the charge is for streams that have ended.
    pub fn is_oversized(&self) -> bool {
        let open_count = self.open_stream_ids.len();
        self.peak_bytes / STREAM_BYTES - open_count >= MIN_RELEASED_STREAMS.max(open_count)
    }
}
