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
    pub inner: tonic::body::Body,
    pub request: ActiveRequest,
    /// Covers a complete body that the HTTP library has not asked for yet.
    pub unpolled_charge: Charge,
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
