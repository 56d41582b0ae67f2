//! Request and response bodies that are charged to their client.
//!
//! Invariant: received bytes stay charged until the handler has consumed them, and response bytes until the
//! HTTP library has written them, so neither a slow sender nor a slow reader holds uncharged memory.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use hyper::{
    Response, StatusCode,
    body::{Body, Frame, Incoming, SizeHint},
};
use stockade_proto::{ERROR_CODE_HEADER, ErrorCode, MAX_REQUEST_BYTES};
use tokio::time::{Instant, Sleep};
use tonic::Status;

use super::{
    budget::{Budget, Charge},
    connection::Connection,
    error::ApiError,
    eviction::RequestControl,
    quota::ClientQuota,
    sizes::{REQUEST_OVERHEAD_BYTES, WAITER_PERCENT},
    unsent::PendingFrames,
};
use crate::mutex::lock;

/// Each received byte extends the timeout of an upload by this, so one of 100 kB/s or more never times out. An
/// upload holds its charge for a whole timeout without sending anything, so this makes that no cheaper.
const TIMEOUT_EXTENSION_PER_BYTE: Duration = Duration::from_micros(10);

/// Each chunk that the HTTP library has written restarts the send timeout and releases its charge, so a larger frame
/// is split.
const MAX_RESPONSE_CHUNK_BYTES: usize = 64 << 10;

/// The part of a request's overhead that is for its target and headers.
const PREPAID_HEAD_BYTES: usize = 512;

struct Unconsumed {
    /// Covers `received_bytes`, or the declared length of what is being received if that is larger.
    charge: Charge,
    received_bytes: usize,
    /// When the bytes being received must be complete.
    deadline: Option<Instant>,
}

/// The handler's view of what its request body has buffered. The charge ends with the last clone.
#[derive(Clone)]
pub struct BodyMeter(Arc<Mutex<Unconsumed>>);

impl BodyMeter {
    /// Declares everything received so far as consumed. The timeout starts again with the next byte.
    pub fn release_received(&self) {
        let mut unconsumed = lock(&self.0);
        unconsumed.charge.release_all();
        unconsumed.received_bytes = 0;
        unconsumed.deadline = None;
    }

    /// Charges a declared length before its bytes arrive. Uploads that shared the limit as they arrived would all
    /// be refused halfway.
    pub fn reserve_bytes(&self, byte_count: usize, percent: usize) -> Result<(), ApiError> {
        lock(&self.0).charge.try_raise_to(byte_count, percent)
    }

    /// Charges the received bytes that follow a consumed message, and restarts their timeout.
    fn retain_received(&self, byte_count: usize, timeout: Duration) -> Result<(), ApiError> {
        self.release_received();
        if byte_count == 0 {
            return Ok(());
        }
        lock(&self.0).add_received(byte_count, timeout)
    }
}

impl Unconsumed {
    fn add_received(&mut self, byte_count: usize, timeout: Duration) -> Result<(), ApiError> {
        *self.deadline.get_or_insert_with(|| Instant::now() + timeout) +=
            TIMEOUT_EXTENSION_PER_BYTE * byte_count as u32;
        self.received_bytes += byte_count;
        self.charge.try_raise_to(self.received_bytes, 100)
    }
}

pub struct RequestBody {
    pub control: Arc<RequestControl>,
    pub meter: BodyMeter,
    /// Whether the next frame starts with the length of the whole body.
    pub is_unary_grpc: bool,
    timeout: Duration,
    timer: Option<Pin<Box<Sleep>>>,
}

impl RequestBody {
    pub fn new(inner: Incoming, request: &mut ActiveRequest, is_write: bool, timeout: Duration) -> Self {
        let control =
            RequestControl::new(inner, request.connection.clone(), request.budget.clone(), is_write);
        if request.is_bidirectional {
            request.connection.streams.register_request(&control);
        }
        request.control = Some(control.clone());
        let charge = request.budget.force_charge(0);
        let unconsumed = Unconsumed { charge, received_bytes: 0, deadline: Some(Instant::now() + timeout) };
        Self {
            control,
            meter: BodyMeter(Arc::new(Mutex::new(unconsumed))),
            is_unary_grpc: false,
            timeout,
            timer: None,
        }
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        self.control.take_body();
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let this = self.get_mut();
        let mut unconsumed = lock(&this.meter.0);
        let error = match this.control.poll_frame(context) {
            Poll::Ready(None) => return Poll::Ready(None),
            Poll::Ready(Some(Ok(frame))) => {
                let data = frame.data_ref().map_or(&[][..], |data| data);
                // The gRPC library reports a length that is invalid.
                let declared_bytes = match std::mem::take(&mut this.is_unary_grpc) {
                    true => read_framed_length(data).unwrap_or(0),
                    false => 0,
                };
                let reservation = unconsumed.charge.try_raise_to(declared_bytes, WAITER_PERCENT);
                match reservation.and_then(|()| unconsumed.add_received(data.len(), this.timeout)) {
                    Ok(()) => return Poll::Ready(Some(Ok(frame))),
                    Err(error) => error,
                }
            }
            Poll::Ready(Some(Err(error))) => error,
            Poll::Pending => {
                let Some(deadline) = unconsumed.deadline else { return Poll::Pending };
                let timer = this.timer.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(deadline)));
                if timer.deadline() != deadline {
                    timer.as_mut().reset(deadline);
                }
                ready!(timer.as_mut().poll(context));
                let timeout_ms = this.timeout.as_millis();
                ApiError::new(
                    ErrorCode::Busy,
                    format!(
                        "the request is incomplete after request_timeout_ms = {timeout_ms}, plus 1 s per 100 kB received"
                    ),
                ).with_cause("request_timeout_ms")
            }
        };
        Poll::Ready(Some(Err(error.into())))
    }
}

/// Splits a request body into gRPC messages. Unlike the gRPC library's decoder, it holds no buffer between
/// messages, so an idle stream costs nothing and a partial message is always charged and timed.
pub struct MessageReader {
    body: RequestBody,
    /// The rest of the newest frame.
    unread: Bytes,
    /// The start of a message that spans frames.
    partial: Vec<u8>,
}

/// A compression flag and a big-endian length.
const GRPC_PREFIX_BYTES: usize = 5;

/// Returns the length of the message, prefix included, that `bytes` starts with; at least that of the prefix.
fn read_framed_length(bytes: &[u8]) -> Result<usize, ApiError> {
    let Some(&[flag, ref length @ ..]) = bytes.first_chunk::<GRPC_PREFIX_BYTES>() else {
        return Ok(GRPC_PREFIX_BYTES);
    };
    match u32::from_be_bytes(*length) as usize {
        _ if flag != 0 => Err(ApiError::invalid(format!("compression flag {flag} is not supported"))),
        length if length > MAX_REQUEST_BYTES => Err(ApiError::new(
            ErrorCode::TooLarge,
            format!("a gRPC message of {length} bytes exceeds the limit of {MAX_REQUEST_BYTES} bytes"),
        )),
        length => Ok(GRPC_PREFIX_BYTES + length),
    }
}

impl MessageReader {
    pub fn new(body: RequestBody) -> Self {
        body.meter.release_received();
        Self { body, unread: Bytes::new(), partial: Vec::new() }
    }

    /// Returns the counter to which the stream's results are charged.
    pub fn get_budget(&self) -> Arc<Budget> {
        self.body.control.budget.clone()
    }

    /// Returns how much of the next message has arrived.
    pub fn get_partial_bytes(&self) -> usize {
        self.partial.len()
    }

    /// Yields `None` at the end of the body.
    pub fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, ApiError>> {
        let framed = loop {
            let length =
                read_framed_length(if self.partial.is_empty() { &self.unread } else { &self.partial })?;
            if self.partial.is_empty() && self.unread.len() >= length {
                break self.unread.split_to(length);
            } else if self.partial.len() == length {
                break std::mem::take(&mut self.partial).into();
            } else if !self.unread.is_empty() {
                self.body.meter.reserve_bytes(length, 100)?;
                self.partial.reserve_exact(length - self.partial.len());
                let copied_count = self.unread.len().min(length - self.partial.len());
                self.partial.extend_from_slice(&self.unread.split_to(copied_count));
                continue;
            }
            self.unread = Bytes::new();
            match ready!(Pin::new(&mut self.body).poll_frame(context)) {
                Some(Ok(frame)) => self.unread = frame.into_data().unwrap_or_default(),
                Some(Err(status)) => return Poll::Ready(Err(ApiError::from_decoder_status(&status))),
                None if self.partial.is_empty() => return Poll::Ready(Ok(None)),
                None => return Poll::Ready(Err(ApiError::invalid("the request ends inside a gRPC message"))),
            }
        };
        self.body.meter.retain_received(self.unread.len(), self.body.timeout)?;
        Poll::Ready(Ok(Some(framed.slice(GRPC_PREFIX_BYTES..))))
    }
}

/// Marks a request as active, from its headers until the HTTP library has written its response.
pub struct ActiveRequest {
    connection: Arc<Connection>,
    /// The connection's client, or its quota for monitoring.
    pub client: Arc<ClientQuota>,
    /// Whether the response streams while the request does. Its bytes then count as in flight, so that a client
    /// that takes no results cannot send more.
    is_bidirectional: bool,
    /// A counter of the client's `in_flight_bytes`.
    budget: Arc<Budget>,
    /// `None` for a refused request.
    control: Option<Arc<RequestControl>>,
    is_prepaid: bool,
    /// Whether the response counts toward the client's reads.
    pub is_read: bool,
    /// Empty for a refused request, which [`super::metered_stream`] accounts for.
    charge: Charge,
}

impl ActiveRequest {
    /// From here on the connection cannot be displaced.
    pub fn start_request(connection: Arc<Connection>, client: Arc<ClientQuota>) -> Self {
        connection.update_activity(|activity| activity.request_count += 1);
        let budget = client.in_flight_bytes.create_counter();
        let charge = budget.force_charge(0);
        Self {
            connection,
            client,
            is_bidirectional: false,
            budget,
            control: None,
            is_prepaid: false,
            is_read: false,
            charge,
        }
    }

    /// Charges the overhead and `buffer_bytes`. One request per connection is prepaid, so idle streams use no shared limit.
    pub fn admit_request(&mut self, buffer_bytes: usize, is_bidirectional: bool) -> Result<(), ApiError> {
        self.is_prepaid = buffer_bytes <= PREPAID_HEAD_BYTES
            && !self.connection.is_prepaid_request_active.swap(true, Relaxed);
        if !self.is_prepaid {
            self.charge.try_raise_to(REQUEST_OVERHEAD_BYTES + buffer_bytes, 100)?;
        }
        self.is_bidirectional = is_bidirectional;
        Ok(())
    }

    fn get_response_budget(&self) -> &Arc<Budget> {
        if self.is_bidirectional { &self.budget } else { &self.client.unsent_bytes }
    }
}

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        if self.is_prepaid {
            self.connection.is_prepaid_request_active.store(false, Relaxed);
        }
        self.connection.update_activity(|activity| activity.request_count -= 1);
    }
}

struct UnsentChunk {
    bytes: Bytes,
    request: Arc<ActiveRequest>,
    _charge: Charge,
}

impl UnsentChunk {
    fn new(bytes: Bytes, request: Arc<ActiveRequest>) -> Self {
        request.connection.update_activity(|activity| activity.unsent_chunk_count += 1);
        Self { _charge: request.get_response_budget().force_charge(bytes.len()), bytes, request }
    }
}

impl AsRef<[u8]> for UnsentChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for UnsentChunk {
    fn drop(&mut self) {
        self.request.connection.update_activity(|activity| activity.unsent_chunk_count -= 1);
    }
}

pub struct ResponseBody {
    inner: tonic::body::Body,
    request: Arc<ActiveRequest>,
    /// Covers a complete body that the HTTP library has not asked for yet.
    unpolled_charge: Charge,
    /// The chunks of at most one large frame of `inner`, and the frame after it.
    pending: Arc<Mutex<PendingFrames>>,
}

impl ResponseBody {
    pub fn wrap_response(response: Response<tonic::body::Body>, request: ActiveRequest) -> Response<Self> {
        let code = response.headers().get(ERROR_CODE_HEADER);
        if response.status() == StatusCode::TOO_MANY_REQUESTS
            || code.is_some_and(|code| code == ErrorCode::Busy.get_name())
        {
            request.connection.record_busy();
        }
        response.map(|body| Self::new(body, request))
    }

    fn new(inner: tonic::body::Body, request: ActiveRequest) -> Self {
        let unpolled_charge = request.get_response_budget().force_charge(inner.size_hint().lower() as usize);
        let pending =
            Arc::new(Mutex::new(PendingFrames { frames: VecDeque::new(), used_at: Instant::now() }));
        let body = Self { inner, request: request.into(), unpolled_charge, pending };
        body.set_blocked(true);
        body
    }

    /// Moves the next frame of `inner`, if it has one, to `pending`.
    fn poll_inner_frame(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let frame = Pin::new(&mut self.inner).poll_frame(context);
        let frame = ready!(frame);
        self.unpolled_charge.release_all();
        let bytes = match frame {
            Some(Ok(ref frame)) if let Some(bytes) = frame.data_ref() => bytes.clone(),
            last_frame => {
                lock(&self.pending).frames.extend(last_frame);
                self.inner = tonic::body::Body::empty();
                return Poll::Ready(());
            }
        };
        if self.request.is_read {
            lock(&self.request.client.usage).record_read(&self.request.client.identity, bytes.len());
        }
        let queue_chunk = |bytes| {
            let chunk = UnsentChunk::new(bytes, self.request.clone());
            lock(&self.pending).frames.push_back(Ok(Frame::data(Bytes::from_owner(chunk))));
        };
        if bytes.len() <= MAX_RESPONSE_CHUNK_BYTES {
            queue_chunk(bytes);
            return Poll::Ready(());
        }
        // Slices would keep the whole allocation until the last one is written.
        bytes.chunks(MAX_RESPONSE_CHUNK_BYTES).map(Bytes::copy_from_slice).for_each(queue_chunk);
        if !self.request.is_bidirectional {
            let budget = self.request.get_response_budget().clone();
            self.request.connection.unsent_responses.register_response(&self.pending, budget);
            // The gRPC encoder shares the allocation of `bytes`, and is dropped once it has yielded its trailers.
            let _ = self.poll_inner_frame(context);
        }
        Poll::Ready(())
    }

    /// The response is blocked unless the HTTP library waits for its next frame.
    fn set_blocked(&self, is_blocked: bool) {
        if let Some(control) = &self.request.control {
            control.set_response_blocked(is_blocked, self.request.is_bidirectional);
        }
    }

    fn has_pending_frames(&self) -> bool {
        !lock(&self.pending).frames.is_empty()
    }
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let this = self.get_mut();
        let is_ready = this.has_pending_frames() || this.poll_inner_frame(context).is_ready();
        this.set_blocked(is_ready);
        if !is_ready {
            let Some(control) = &this.request.control else { return Poll::Pending };
            return control.poll_eviction(context).map(|error| {
                this.inner = tonic::body::Body::empty();
                let status = Status::from(error);
                let mut trailers = hyper::HeaderMap::new();
                Some(status.add_header(&mut trailers).map(|()| Frame::trailers(trailers)))
            });
        }
        let mut pending = lock(&this.pending);
        pending.used_at = Instant::now();
        Poll::Ready(pending.frames.pop_front())
    }

    fn is_end_stream(&self) -> bool {
        !self.has_pending_frames() && self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        if self.has_pending_frames() { SizeHint::new() } else { self.inner.size_hint() }
    }
}
