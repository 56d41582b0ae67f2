//! The fixed sizes from which charges and the memory bound are computed.

/// Bounds HTTP/1 headers and the read buffer, and each HTTP/2 frame.
pub const BUFFER_BYTES: u32 = 16 << 10;
pub const MAX_CONCURRENT_STREAMS: u32 = 1024;
/// A call uploads this much per round trip. `MeteredStream` bounds the memory, so the windows need not.
pub const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// The library's table entry, task and queued frames for one stream whose request is refused or finished.
pub const STREAM_BYTES: usize = 3 << 10;
/// A submission stream, one more call, and one refusal need no capacity in any shared limit.
pub const PREPAID_TABLE_BYTES: usize = 3 * STREAM_BYTES;
/// What a connection may read per turn while its client has no capacity.
pub const PREPAID_READ_BYTES: usize = 4 << 10;
/// The read and the write buffer, the prepaid streams, and one request.
pub const CONNECTION_BYTES: usize = 2 * BUFFER_BYTES as usize + PREPAID_TABLE_BYTES + REQUEST_OVERHEAD_BYTES;
/// The session's state and its buffers, in addition.
pub const TLS_CONNECTION_BYTES: usize = 2 * BUFFER_BYTES as usize;
/// For the requests of monitoring, and again for their responses. One client gets half.
pub const MONITORING_BYTES: usize = 4 << 20;
/// Compressed headers expand about a hundredfold, and the library decodes all that it can read before it passes on
/// the first request.
pub const READ_BYTES_PER_TURN: usize = 128 << 10;
/// Charged per request, for its headers, task and decoder buffer.
pub const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;
/// Waiters get this share of the in-flight limits, so that a stream can still be read and told `busy`.
pub const WAITER_PERCENT: usize = 75;
/// Charged for each query in the service's queue, so that one client cannot fill it. Queries get half of the client's
/// in-flight bytes.
pub const QUERY_CHARGE_BYTES: usize = 256 << 10;
/// The newest pages, which subscribers share. They are kept outside every client's quota.
pub const MAX_SHARED_PAGES: usize = 24;
pub const MAX_SHARED_PAGE_BYTES: usize = 256 << 10;
