//! Charges a client for the memory that the HTTP/2 library holds for it outside any request.
//!
//! The library keeps a response until the socket takes it, never shrinks its stream table, and pins a whole read
//! buffer for each frame that a handler has not taken. It reports none of this, so this wrapper reads the frame
//! headers in both directions.
//!
//! Invariant: a read takes only bytes and frames whose charge fits. A limit therefore refuses new requests and then
//! pauses reading, and never closes the connection. A pause of `request_timeout_ms` ends the unread request bodies.
//! An idle connection has no charge beyond `CONNECTION_BYTES`.
//! Memory: one [`StreamTable`].

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::{
    budget::Charge,
    connection::Connection,
    frames::{DATA, FrameScanner, PREFACE},
    sizes::{PREPAID_READ_BYTES, READ_BYTES_PER_TURN},
    stream_table::StreamTable,
};
use crate::mutex::lock;

/// The library's entry for a DATA frame below this size exceeds the frame.
const SMALL_FRAME_BYTES: usize = 256;
/// The handlers run after this many small frames or resets.
const SMALL_FRAMES_PER_TURN: usize = 16;
/// One read ends about 1 KiB after the current frame, which bounds the small frames in it.
const MAX_FRAMES_PER_READ: usize = 113;
/// The most requests that can be cancelled before a handler has taken them. The library closes a connection with more.
pub const MAX_PENDING_RESET_STREAMS: usize = SMALL_FRAMES_PER_TURN + MAX_FRAMES_PER_READ + 1;
/// Oversized connections are replaced while a limit of HTTP/2 state is used beyond this share.
const REPLACEMENT_PERCENT: usize = 50;

#[derive(Clone, Copy)]
enum Protocol {
    /// With the part of the preface of HTTP/2 that has not arrived.
    Unknown(&'static [u8]),
    /// It has one request at a time, and the library reads a body only on demand.
    Http1,
    Http2,
}

pub struct MeteredStream<S> {
    inner: S,
    connection: Arc<Connection>,
    protocol: Protocol,
    received: FrameScanner,
    sent: FrameScanner,
    streams: StreamTable,
    is_write_blocked: bool,
    /// What this turn may still read. A turn is one poll of the connection, after which its handlers run.
    allowance_bytes: usize,
    /// Whether this turn has read anything, so that the next one may have a new allowance.
    has_read: bool,
    /// Whether the newest read found bytes, so that more requests may wait in the socket.
    is_input_pending: bool,
    /// The input of this turn, and what unread request bodies pin of the earlier input.
    pinned_charge: Charge,
}

impl<S> MeteredStream<S> {
    pub fn new(inner: S, connection: Arc<Connection>) -> Self {
        let budget = &connection.client.http2_bytes;
        Self {
            inner,
            protocol: Protocol::Unknown(PREFACE),
            received: FrameScanner::default(),
            sent: FrameScanner::default(),
            streams: StreamTable::new(budget.clone()),
            is_write_blocked: false,
            allowance_bytes: 0,
            has_read: false,
            is_input_pending: false,
            pinned_charge: budget.force_charge(0),
            connection,
        }
    }

    fn begin_turn(&mut self) {
        let budget = &self.connection.client.http2_bytes;
        let unread_body_count = self.connection.unread_body_count.load(Relaxed);
        self.pinned_charge.lower_to(self.streams.record_bodies_read(unread_body_count));
        let prepaid_bytes = if unread_body_count == 0 { PREPAID_READ_BYTES } else { 0 };
        if !self.is_write_blocked {
            self.streams.record_flush();
        }
        self.streams.remove_expired();
        self.has_read = false;
        self.allowance_bytes = match self.protocol {
            Protocol::Http1 => READ_BYTES_PER_TURN,
            _ => budget.get_capacity().clamp(prepaid_bytes, READ_BYTES_PER_TURN),
        };
    }

    fn limit_read_bytes(&self) -> usize {
        let frame_count = match self.protocol {
            Protocol::Http1 => return self.allowance_bytes,
            _ => self.streams.count_free_entries().min(MAX_FRAMES_PER_READ),
        };
        self.received.limit_read_bytes(frame_count).min(self.allowance_bytes)
    }

    fn record_received(&mut self, mut bytes: &[u8]) {
        self.has_read = true;
        self.allowance_bytes -= bytes.len();
        if let Protocol::Unknown(preface) = self.protocol {
            let (start, rest) = bytes.split_at(preface.len().min(bytes.len()));
            self.protocol = match preface.strip_prefix(start) {
                None => Protocol::Http1,
                Some([]) => Protocol::Http2,
                Some(remainder) => Protocol::Unknown(remainder),
            };
            self.connection.is_http2.store(matches!(self.protocol, Protocol::Http2), Relaxed);
            bytes = rest;
        }
        let Protocol::Http2 = self.protocol else { return };
        self.pinned_charge.force_increase(bytes.len());
        while let Some(frame) = self.received.find_header(&mut bytes) {
            let is_small = frame.kind == DATA && frame.payload_bytes < SMALL_FRAME_BYTES;
            if self.streams.record_received(&frame) || is_small {
                let cost_bytes = READ_BYTES_PER_TURN / SMALL_FRAMES_PER_TURN;
                self.allowance_bytes = self.allowance_bytes.saturating_sub(cost_bytes);
            }
        }
        let refusal = self.streams.admit_streams().err();
        if refusal.is_some() {
            // The refusals are written first, so that the next requests reuse their entries. A header block is completed.
            self.allowance_bytes = self.allowance_bytes.min(self.received.limit_read_bytes(0));
        }
        *lock(&self.connection.stream_refusal) = refusal;
    }

    fn record_sent(&mut self, mut bytes: &[u8]) {
        while let Some(frame) = self.sent.find_header(&mut bytes) {
            self.streams.record_sent(&frame);
        }
    }

    /// Moves the client to a new connection, because only closing this one releases its charge and its count of resets.
    fn drain_if_due(&self) {
        if self.streams.has_too_many_resets() {
            self.connection.start_draining();
        }
        if !self.is_input_pending
            && self.streams.is_oversized()
            && self.connection.client.http2_bytes.is_used_beyond(REPLACEMENT_PERCENT)
        {
            self.connection.request_replacement();
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.connection.is_new_turn.swap(false, Relaxed) {
            this.begin_turn();
        }
        let max_bytes = this.limit_read_bytes();
        this.drain_if_due();
        let is_charged = this.pinned_charge.get_amount() > 0 || this.streams.is_oversized();
        this.connection.is_read_paused.store(max_bytes == 0, Relaxed);
        this.connection.needs_periodic_turn.store(max_bytes == 0 || is_charged, Relaxed);
        let is_stalled = max_bytes == 0 && !this.has_read;
        let mut paused_at = lock(&this.connection.read_paused_at);
        *paused_at = is_stalled.then(|| paused_at.unwrap_or_else(tokio::time::Instant::now));
        drop(paused_at);
        if max_bytes == 0 {
            if this.has_read {
                context.waker().wake_by_ref();
            }
            return Poll::Pending;
        }
        let start = buffer.filled().len();
        let result = Pin::new(&mut (&mut this.inner).take(max_bytes as u64)).poll_read(context, buffer);
        this.is_input_pending = result.is_ready();
        ready!(result)?;
        this.record_received(&buffer.filled()[start..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for MeteredStream<S> {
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
        if let Protocol::Http2 = this.protocol {
            let mut remaining_bytes = written_bytes;
            for slice in slices {
                let length = slice.len().min(remaining_bytes);
                this.record_sent(&slice[..length]);
                remaining_bytes -= length;
            }
            this.drain_if_due();
            this.connection.resume_reading();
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

    /// An HTTP/2 client sends frames at any time. A closed socket would answer them with a TCP reset, which discards the
    /// replies in transit. So they are read until the client closes, or the timeout of a draining connection ends.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.inner).poll_shutdown(context))?;
        let Protocol::Http2 = self.protocol else { return Poll::Ready(Ok(())) };
        self.connection.start_draining();
        let mut discarded = [0; PREPAID_READ_BYTES];
        loop {
            let mut buffer = ReadBuf::new(&mut discarded);
            ready!(Pin::new(&mut self.inner).poll_read(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }
}
