//! The HTTP/2 settings of both service sockets.
//!
//! Invariant: a service that obeys flow control keeps its connection, however it divides its messages into frames, and
//! however many calls either side cancels.
//! Rationale: the defaults of `h2` defend a public port, by closing the connection. These sockets are private.
//! Memory: [`STREAM_WINDOW_BYTES`] of unread frames per call.

use bytes::Bytes;
use hyper::server::conn::http2::Builder;
use hyper_util::rt::TokioExecutor;
use tonic::transport::Endpoint;

/// `h2` charges each unread DATA frame its shortfall from this size, against half of the connection's window.
const SMALL_FRAME_BYTES: usize = 256;
/// Only this limits the unread data, so a stream that nobody reads cannot block the other calls.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// The maximum of HTTP/2.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// This many calls can each fill their window with frames of one byte. The replica makes at most four at once.
const MAX_UNREAD_STREAMS: usize = 16;
const _: () = assert!(
    MAX_UNREAD_STREAMS * STREAM_WINDOW_BYTES as usize * (SMALL_FRAME_BYTES - 1)
        <= CONNECTION_WINDOW_BYTES as usize / 2
);
/// An error's message, which can hold a stack trace, is a header.
const MAX_HEADER_BYTES: u32 = 1 << 20;

pub(super) fn create_endpoint() -> Endpoint {
    Endpoint::from_static("http://localhost")
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .http2_max_header_list_size(MAX_HEADER_BYTES)
        .http2_max_local_error_reset_streams(None)
}

pub(super) fn create_server_builder() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None);
    builder
}

/// Returns what makes a streamed message of `size_bytes` too large to be charged by a service that uses `h2`.
pub(super) fn create_padding(size_bytes: usize) -> Bytes {
    Bytes::from_static(&[0; SMALL_FRAME_BYTES][..]).slice(size_bytes.min(SMALL_FRAME_BYTES)..)
}
