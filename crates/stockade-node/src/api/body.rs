//! Request and response bodies that are charged to their client.
//!
//! Invariant: received bytes stay charged until the handler has consumed them, and response bytes until the
//! HTTP library has written them, so neither a slow sender nor a slow reader holds uncharged memory.

use std::{
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use stockade_client::proto::{ErrorCode, MAX_REQUEST_BYTES};
use tokio::time::{Instant, Sleep};
use tonic::Status;

use super::{
    connection::Connection,
    error::ApiError,
    lock,
    quota::{Charge, ClientQuota},
};

/// Charged per request, for its headers, task and decoder buffer.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;

struct Unconsumed {
    charge: Charge,
    /// When the bytes being received must be complete.
    deadline: Option<Instant>,
}

/// The handler's view of what its request body has buffered.
#[derive(Clone)]
pub(super) struct BodyMeter(Arc<Mutex<Unconsumed>>);

impl BodyMeter {
    /// Declares everything received so far as consumed. The timeout starts again with the next byte.
    pub fn release_received(&self) {
        let mut unconsumed = lock(&self.0);
        unconsumed.charge.release_all();
        unconsumed.deadline = None;
    }

    /// Charges the received bytes that follow a consumed message, and restarts their timeout.
    fn retain_received(&self, byte_count: usize, timeout: Duration) -> Result<(), ApiError> {
        self.release_received();
        if byte_count == 0 {
            return Ok(());
        }
        let mut unconsumed = lock(&self.0);
        unconsumed.deadline = Some(Instant::now() + timeout);
        unconsumed.charge.try_increase(byte_count)
    }
}

pub(super) struct RequestBody {
    pub inner: Incoming,
    pub meter: BodyMeter,
    timeout: Duration,
    timer: Option<Pin<Box<Sleep>>>,
}

impl RequestBody {
    pub fn new(inner: Incoming, client: &ClientQuota, timeout: Duration) -> Self {
        let charge = client.in_flight_bytes.force_charge(0);
        let unconsumed = Unconsumed { charge, deadline: Some(Instant::now() + timeout) };
        Self { inner, meter: BodyMeter(Arc::new(Mutex::new(unconsumed))), timeout, timer: None }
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
        let error = match Pin::new(&mut this.inner).poll_frame(context) {
            Poll::Ready(None) => return Poll::Ready(None),
            Poll::Ready(Some(Ok(frame))) => {
                unconsumed.deadline.get_or_insert_with(|| Instant::now() + this.timeout);
                match unconsumed.charge.try_increase(frame.data_ref().map_or(0, Bytes::len)) {
                    Ok(()) => return Poll::Ready(Some(Ok(frame))),
                    Err(error) => error,
                }
            }
            Poll::Ready(Some(Err(error))) => {
                ApiError::invalid(format!("cannot read the request body: {error}"))
            }
            Poll::Pending => {
                let Some(deadline) = unconsumed.deadline else { return Poll::Pending };
                let timer = this.timer.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(deadline)));
                if timer.deadline() != deadline {
                    timer.as_mut().reset(deadline);
                }
                ready!(timer.as_mut().poll(context));
                let timeout_ms = this.timeout.as_millis();
                ApiError::invalid(format!(
                    "the request is incomplete after request_timeout_ms = {timeout_ms}"
                ))
            }
        };
        Poll::Ready(Some(Err(error.into())))
    }
}

/// Splits a request body into gRPC messages. Unlike the gRPC library's decoder, it holds no buffer between
/// messages, so an idle stream costs nothing and a partial message is always charged and timed.
pub(super) struct MessageReader {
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

/// Marks a request as active, from its headers to the end of its response.
pub(super) struct ActiveRequest {
    connection: Arc<Connection>,
    _charge: Charge,
}

impl ActiveRequest {
    /// Also returns whether the request was within its client's limit.
    pub fn start_request(connection: Arc<Connection>) -> (Self, Result<(), ApiError>) {
        let budget = &connection.client.in_flight_bytes;
        let admission = budget.check_room(REQUEST_OVERHEAD_BYTES, 100);
        let charge = budget.force_charge(REQUEST_OVERHEAD_BYTES);
        connection.update_activity(|activity| activity.request_count += 1);
        (Self { connection, _charge: charge }, admission)
    }
}

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        self.connection.update_activity(|activity| activity.request_count -= 1);
    }
}

struct UnsentChunk {
    bytes: Bytes,
    connection: Arc<Connection>,
    _charge: Charge,
}

impl AsRef<[u8]> for UnsentChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for UnsentChunk {
    fn drop(&mut self) {
        self.connection.update_activity(|activity| activity.unsent_chunk_count -= 1);
    }
}

pub(super) struct ResponseBody {
    inner: tonic::body::Body,
    request: ActiveRequest,
    /// Covers a complete body that the HTTP library has not asked for yet.
    unpolled_charge: Charge,
}

impl ResponseBody {
    pub fn new(inner: tonic::body::Body, request: ActiveRequest) -> Self {
        let unpolled_charge =
            request.connection.client.unsent_bytes.force_charge(inner.size_hint().lower() as usize);
        Self { inner, request, unpolled_charge }
    }
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.inner).poll_frame(context));
        self.unpolled_charge.release_all();
        let charge_chunk = |bytes: Bytes| {
            let connection = self.request.connection.clone();
            connection.update_activity(|activity| activity.unsent_chunk_count += 1);
            let charge = connection.client.unsent_bytes.force_charge(bytes.len());
            Bytes::from_owner(UnsentChunk { bytes, connection, _charge: charge })
        };
        Poll::Ready(frame.map(|frame| Ok(frame?.map_data(charge_chunk))))
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.inner.size_hint()
    }
}
