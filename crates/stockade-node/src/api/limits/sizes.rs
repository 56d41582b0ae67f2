//! The fixed sizes from which charges and the memory bound are computed.

/// The HTTP/2 receive window of a connection, which only a client that stops reading results can fill.
pub const RECEIVE_WINDOW_BYTES: u32 = 64 << 10;
/// The window of up to [`MAX_LARGE_WINDOWS`] HTTP/2 connections. A connection uploads one window per round trip.
pub const LARGE_WINDOW_BYTES: u32 = 1 << 20;
pub const MAX_LARGE_WINDOWS: usize = 16;
pub const CLIENT_MAX_LARGE_WINDOWS: usize = 8;
pub const LARGE_WINDOW_POOL_BYTES: usize = MAX_LARGE_WINDOWS * LARGE_WINDOW_BYTES as usize;
/// Bounds HTTP/1 headers and the read buffer, and each HTTP/2 frame.
pub const BUFFER_BYTES: u32 = 16 << 10;
pub const CONNECTION_BYTES: usize = 2 * BUFFER_BYTES as usize;
/// Charged to the client of an HTTP/2 connection, in addition to its streams.
pub const HTTP2_CONNECTION_BYTES: usize = RECEIVE_WINDOW_BYTES as usize;
/// Compressed headers expand about a hundredfold, and the library decodes all that it can read before it passes on
/// the first request.
pub const READ_BYTES_PER_POLL: usize = 128 << 10;
/// Charged per request, for its headers, task and decoder buffer.
pub const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;
/// Waiters get this share of the in-flight limits, so that a stream can still be read and told `busy`.
pub const WAITER_PERCENT: usize = 75;
/// Charged for each query in the service's queue, so that one client cannot fill it. Queries get half of the client's
/// in-flight bytes.
pub const QUERY_CHARGE_BYTES: usize = 256 << 10;
