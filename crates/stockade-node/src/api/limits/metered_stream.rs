//! Charges a client for the memory that the HTTP/2 library holds for it outside any request.
//!
//! The library keeps a response until the socket takes it, never shrinks its stream tables, and pins a whole read
//! buffer for each frame that a handler has not taken. It reports none of this, so this wrapper reads the frame
//! headers in both directions.
//!
//! Invariant: until it closes, a connection is charged for its receive window and for the most streams that it ever had
//! open at once. A connection whose window does not fit is refused, and needs no window since its bodies are dropped at once.
//! A stream that does not fit closes the connection, because a refusal would be one more response to hold.
//! Before that, connections whose charge far exceeds their use are replaced, which loses no reply.
//! Memory: one id per charged stream.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
};

use foldhash::HashSet;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::{
    connection::Connection,
    error::ApiError,
    quota::Charge,
    sizes::{HTTP2_CONNECTION_BYTES, READ_BYTES_PER_POLL},
};

/// The library's tables, task and queued frames for one stream whose request is refused or finished.
const STREAM_BYTES: usize = 3 << 10;
/// New receive windows get this share of the limit, which leaves capacity for streams.
const WINDOW_PERCENT: usize = 95;
/// The library closes a connection that has about 130 unconsumed DATA frames below this size.
const SMALL_FRAME_BYTES: usize = 256;
/// The handlers run after this many small frames or cancellations.
const SMALL_FRAMES_PER_POLL: usize = 16;
/// How far one read extends beyond the current frame, which bounds the small frames in it.
const MAX_READ_AHEAD_BYTES: usize = 1 << 10;
/// The most requests that can be cancelled before a handler has taken them. The library closes a connection with more.
pub const MAX_PENDING_RESET_STREAMS: usize =
    SMALL_FRAMES_PER_POLL + MAX_READ_AHEAD_BYTES / FRAME_HEADER_BYTES + 1;
/// A connection is worth replacing if that releases this many streams, and most of its charged ones.
const MIN_RELEASED_STREAMS: usize = 16;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const END_STREAM_FLAG: u8 = 1;

struct FrameHeader {
    kind: u8,
    flags: u8,
    stream_id: u32,
}

/// Finds the frame headers in one direction of a connection.
#[derive(Default)]
struct FrameScanner {
    header: [u8; FRAME_HEADER_BYTES],
    header_length: usize,
    remaining_payload_bytes: usize,
}

impl FrameScanner {
    /// Advances `bytes` past the next header, or to its end.
    fn find_header(&mut self, bytes: &mut &[u8]) -> Option<FrameHeader> {
        let skipped_count = self.remaining_payload_bytes.min(bytes.len());
        self.remaining_payload_bytes -= skipped_count;
        let copied_count = (FRAME_HEADER_BYTES - self.header_length).min(bytes.len() - skipped_count);
        self.header[self.header_length..][..copied_count]
            .copy_from_slice(&bytes[skipped_count..][..copied_count]);
        *bytes = &bytes[skipped_count + copied_count..];
        self.header_length += copied_count;
        if self.header_length < FRAME_HEADER_BYTES {
            return None;
        }
        let [high, middle, low, kind, flags, id @ ..] = self.header;
        self.header_length = 0;
        self.remaining_payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
        Some(FrameHeader { kind, flags, stream_id: u32::from_be_bytes(id) & (u32::MAX >> 1) })
    }
}

pub struct MeteredStream<S> {
    inner: S,
    connection: Arc<Connection>,
    /// The part of the preface that has not arrived. `None` for HTTP/1, which has one request at a time.
    expected_preface: Option<&'static [u8]>,
    received: FrameScanner,
    sent: FrameScanner,
    newest_stream_id: u32,
    /// The streams whose last frame is not written.
    open_stream_ids: HashSet<u32>,
    is_write_blocked: bool,
    /// Streams that the client has reset while writes were blocked, which stay in the library's send queue.
    reset_stream_count: usize,
    charged_stream_count: usize,
    window_charge: Charge,
    stream_charge: Charge,
    /// The bytes received since some request body was last left unread.
    pinned_charge: Charge,
}

impl<S> MeteredStream<S> {
    pub fn new(inner: S, connection: Arc<Connection>) -> Self {
        Self {
            inner,
            expected_preface: Some(PREFACE),
            received: FrameScanner::default(),
            sent: FrameScanner::default(),
            newest_stream_id: 0,
            open_stream_ids: HashSet::default(),
            is_write_blocked: false,
            reset_stream_count: 0,
            charged_stream_count: 0,
            window_charge: connection.client.http2_bytes.force_charge(0),
            stream_charge: connection.client.http2_bytes.force_charge(0),
            pinned_charge: connection.client.http2_bytes.force_charge(0),
            connection,
        }
    }

    fn charge_received(&mut self, mut bytes: &[u8]) -> Result<(), ApiError> {
        let Some(preface) = self.expected_preface else { return Ok(()) };
        let preface_length = preface.len().min(bytes.len());
        self.expected_preface = preface.strip_prefix(&bytes[..preface_length]);
        if self.expected_preface.is_none_or(|remainder| !remainder.is_empty()) {
            return Ok(());
        }
        bytes = &bytes[preface_length..];
        if self.connection.refusal.get().is_none()
            && let Err(error) = self.window_charge.try_raise_to(HTTP2_CONNECTION_BYTES, WINDOW_PERCENT)
        {
            self.connection.refusal.get_or_init(|| error);
        }
        match self.connection.unread_body_count.load(Relaxed) {
            0 => self.pinned_charge.release_all(),
            _ => self.pinned_charge.try_increase(bytes.len())?,
        }
        if !self.is_write_blocked {
            self.reset_stream_count = 0;
        }
        while let Some(FrameHeader { kind, stream_id, .. }) = self.received.find_header(&mut bytes) {
            if kind == RST_STREAM
                || (kind == DATA && self.received.remaining_payload_bytes < SMALL_FRAME_BYTES)
            {
                let allowance = &self.connection.read_allowance_bytes;
                allowance.store(
                    allowance.load(Relaxed).saturating_sub(READ_BYTES_PER_POLL / SMALL_FRAMES_PER_POLL),
                    Relaxed,
                );
            }
            if kind == HEADERS && stream_id > self.newest_stream_id {
                self.newest_stream_id = stream_id;
                self.open_stream_ids.insert(stream_id);
            } else if kind == RST_STREAM && self.open_stream_ids.remove(&stream_id) {
                self.reset_stream_count += 1;
            }
        }
        let stream_count = self.open_stream_ids.len() + self.reset_stream_count;
        self.charged_stream_count = self.charged_stream_count.max(stream_count);
        self.publish_use();
        self.stream_charge.try_raise_to(stream_count * STREAM_BYTES, 100)
    }

    fn publish_use(&self) {
        let open_count = self.open_stream_ids.len();
        let is_oversized = self.charged_stream_count - open_count >= MIN_RELEASED_STREAMS.max(open_count);
        self.connection.is_oversized.store(is_oversized, Relaxed);
    }

    fn record_sent(&mut self, mut bytes: &[u8]) {
        while let Some(FrameHeader { kind, flags, stream_id }) = self.sent.find_header(&mut bytes) {
            if kind == RST_STREAM || (matches!(kind, DATA | HEADERS) && flags & END_STREAM_FLAG != 0) {
                self.open_stream_ids.remove(&stream_id);
            }
        }
        self.publish_use();
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let allowance_bytes = this.connection.read_allowance_bytes.load(Relaxed);
        if allowance_bytes == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let start = buffer.filled().len();
        let max_bytes = match this.expected_preface {
            Some(_) => (this.received.remaining_payload_bytes + MAX_READ_AHEAD_BYTES) as u64,
            None => u64::MAX,
        };
        ready!(Pin::new(&mut (&mut this.inner).take(max_bytes)).poll_read(context, buffer))?;
        let bytes = &buffer.filled()[start..];
        this.connection.read_allowance_bytes.store(allowance_bytes.saturating_sub(bytes.len()), Relaxed);
        Poll::Ready(this.charge_received(bytes).map_err(io::Error::other))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let result = Pin::new(&mut this.inner).poll_write_vectored(context, slices);
        this.is_write_blocked = result.is_pending();
        let written_bytes = ready!(result)?;
        if this.expected_preface.is_some() {
            let mut remaining_bytes = written_bytes;
            for slice in slices {
                let length = slice.len().min(remaining_bytes);
                this.record_sent(&slice[..length]);
                remaining_bytes -= length;
            }
        }
        Poll::Ready(Ok(written_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // TLS buffers writes, and then blocks here.
        let result = Pin::new(&mut self.inner).poll_flush(context);
        self.is_write_blocked = result.is_pending();
        result
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
