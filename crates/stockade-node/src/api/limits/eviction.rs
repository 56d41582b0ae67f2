//! Ends requests that wait for their clients or only read, so that another client's request fits the shared limit.
//!
//! Invariant: a request is evicted only for a client that would then hold less than the evictable requests of the
//! evicted one did. So equal clients evict nothing, and a client whose messages only wait for their blocks loses nothing.
//! An evicted request releases its charge at its handler's next poll, or with its connection if its response is unread.
//! Memory: one [`RequestControl`] per request.

use std::{
    cmp::Reverse,
    pin::Pin,
    sync::{Arc, Mutex, Weak, atomic::Ordering::Relaxed},
    task::{Context, Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use hyper::body::{Body, Frame, Incoming};
use tokio::time::Instant;

use super::{budget::Budget, connection::Connection, error::ApiError};
use crate::mutex::lock;

/// An evicted request whose response is not read for this long closes its connection.
const EVICTED_SEND_TIMEOUT: Duration = Duration::from_secs(1);
/// A search visits every request, so refusals repeat a failed one only after this time.
const SEARCH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
struct RequestState {
    body: Option<Incoming>,
    is_body_pending: bool,
    /// Whether the connection's `unread_body_count` includes `body`.
    is_body_unread: bool,
    /// When the HTTP library last took a frame of the response, unless it has asked for one that is not ready.
    response_blocked_at: Option<Instant>,
    /// Why the replica has ended the request.
    error: Option<ApiError>,
    waker: Option<Waker>,
    is_registered: bool,
    is_evicted: bool,
}

/// The part of an admitted request that is accessible while its handler waits, or is not polled at all.
pub struct RequestControl {
    state: Mutex<RequestState>,
    connection: Arc<Connection>,
    /// Counts what the request is charged, without its waiting messages.
    pub budget: Arc<Budget>,
    /// Only the body of a write is ever failed, since `busy` means that a message was not admitted.
    is_write: bool,
}

impl RequestControl {
    pub fn new(
        body: Incoming,
        connection: Arc<Connection>,
        budget: Arc<Budget>,
        is_write: bool,
    ) -> Arc<Self> {
        let state = Mutex::new(RequestState { body: Some(body), ..RequestState::default() });
        Arc::new(Self { state, connection, budget, is_write })
    }

    /// Call it whenever the request starts to wait.
    fn register_if_charged(self: &Arc<Self>, state: &mut RequestState) {
        if !state.is_registered && self.budget.get_used() > 0 {
            state.is_registered = true;
            self.budget.register_request(self);
        }
    }

    pub fn poll_frame(
        self: &Arc<Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, ApiError>>> {
        let mut state = lock(&self.state);
        let RequestState { body: Some(body), error: None, .. } = &mut *state else {
            return Poll::Ready(state.error.clone().map(Err));
        };
        let frame = Pin::new(body).poll_frame(context);
        state.is_body_pending = frame.is_pending();
        if frame.is_pending() {
            state.waker = Some(context.waker().clone());
            self.register_if_charged(&mut state);
        }
        frame.map_err(|error| ApiError::invalid(format!("cannot read the request body: {error}")))
    }

    /// Yields the error with which a pending request that only reads has been evicted.
    pub fn poll_eviction(self: &Arc<Self>, context: &mut Context<'_>) -> Poll<ApiError> {
        if self.is_write {
            return Poll::Pending;
        }
        let mut state = lock(&self.state);
        state.waker = Some(context.waker().clone());
        self.register_if_charged(&mut state);
        state.error.clone().map_or(Poll::Pending, Poll::Ready)
    }

    /// Returns how many more bytes the request has declared.
    pub fn get_remaining_bytes(&self) -> u64 {
        lock(&self.state).body.as_ref().map_or(0, |body| body.size_hint().lower())
    }

    /// A bidirectional call reads its request only while its response is not blocked.
    pub fn set_response_blocked(self: &Arc<Self>, is_blocked: bool, is_bidirectional: bool) {
        let mut state = lock(&self.state);
        state.response_blocked_at = is_blocked.then(Instant::now);
        let is_body_unread = is_blocked && is_bidirectional && state.body.is_some();
        self.set_body_unread(&mut state, is_body_unread);
        self.register_if_charged(&mut state);
    }

    fn set_body_unread(&self, state: &mut RequestState, is_unread: bool) {
        match (std::mem::replace(&mut state.is_body_unread, is_unread), is_unread) {
            (false, true) => _ = self.connection.unread_body_count.fetch_add(1, Relaxed),
            (true, false) => {
                self.connection.unread_body_count.fetch_sub(1, Relaxed);
                self.connection.resume_reading();
            }
            _ => {}
        }
    }

    /// Dropping the result discards the frames that the HTTP library holds.
    pub fn take_body(&self) -> Option<Incoming> {
        let mut state = lock(&self.state);
        self.set_body_unread(&mut state, false);
        state.is_body_pending = false;
        state.body.take()
    }

    /// Discards the body if it is unread. The handler gets `error` once it reads again.
    pub fn discard_unread_body(&self, error: &ApiError) {
        let mut state = lock(&self.state);
        if state.is_body_unread {
            state.error.get_or_insert_with(|| error.clone());
            drop(state);
            self.take_body();
        }
    }

    /// Keeps the body, since an HTTP/1 client that is still sending gets its reply only if that is read.
    fn evict_request(self: &Arc<Self>, error: &ApiError) {
        let mut state = lock(&self.state);
        if !std::mem::replace(&mut state.is_evicted, true) {
            state.error.get_or_insert_with(|| error.clone());
            state.waker.take().into_iter().for_each(Waker::wake);
            self.connection.evicted_requests.register_request(self);
        }
    }

    pub fn is_response_overdue(&self, now: Instant) -> bool {
        lock(&self.state).response_blocked_at.is_some_and(|at| at + EVICTED_SEND_TIMEOUT <= now)
    }

    /// Returns whether it is evicted already, and what an eviction releases.
    fn find_evictable_bytes(&self) -> Option<(bool, usize)> {
        let state = lock(&self.state);
        let is_evictable = !self.is_write
            || state.is_evicted
            || state.is_body_pending
            || state.response_blocked_at.is_some();
        Some((state.is_evicted, self.budget.get_used())).filter(|&(_, bytes)| is_evictable && bytes > 0)
    }
}

/// Bound: twice the most requests that it had at one time.
#[derive(Default)]
pub struct RequestList(Mutex<Vec<Weak<RequestControl>>>);

impl RequestList {
    pub fn register_request(&self, request: &Arc<RequestControl>) {
        let mut requests = lock(&self.0);
        if requests.len() == requests.capacity() {
            requests.retain(|request| request.strong_count() > 0);
        }
        requests.push(Arc::downgrade(request));
    }

    pub fn list_requests(&self) -> Vec<Arc<RequestControl>> {
        lock(&self.0).iter().filter_map(Weak::upgrade).collect()
    }
}

/// The requests that are charged to one shared limit.
#[derive(Default)]
pub struct Evictor {
    pub requests: RequestList,
    /// When a search last failed, and its `share_bytes`.
    failed_search: Mutex<Option<(Instant, usize)>>,
}

impl Evictor {
    /// Evicts requests that hold `excess_bytes` together, and returns whether it found that many. Each is the largest of
    /// the client whose evictable requests then hold the most, which must be more than `share_bytes`.
    pub fn try_evict_requests(
        &self,
        excess_bytes: usize,
        share_bytes: usize,
        create_error: impl Fn() -> ApiError,
    ) -> bool {
        if lock(&self.failed_search)
            .is_some_and(|(at, bytes)| bytes <= share_bytes && at.elapsed() < SEARCH_INTERVAL)
        {
            return false;
        }
        let mut by_client = HashMap::<_, Vec<_>>::default();
        for request in self.requests.list_requests() {
            if let Some(rank) = request.find_evictable_bytes() {
                by_client.entry(request.budget.get_parent_address()).or_default().push((rank, request));
            }
        }
        let mut candidates = Vec::new();
        for mut requests in by_client.into_values() {
            // Those that are evicted and still charged are chosen first.
            requests.sort_unstable_by_key(|(rank, _)| *rank);
            let mut client_bytes = 0;
            for ((_, held_bytes), request) in requests {
                client_bytes += held_bytes;
                candidates.extend((client_bytes > share_bytes).then_some((
                    client_bytes,
                    held_bytes,
                    request,
                )));
            }
        }
        candidates.sort_unstable_by_key(|(client_bytes, ..)| Reverse(*client_bytes));
        let mut freed_bytes = 0;
        let last_index = candidates.iter().position(|(_, held_bytes, _)| {
            freed_bytes += held_bytes;
            freed_bytes >= excess_bytes
        });
        let Some(last_index) = last_index else {
            *lock(&self.failed_search) = Some((Instant::now(), share_bytes));
            return false;
        };
        let error = create_error();
        candidates[..=last_index].iter().for_each(|(.., request)| request.evict_request(&error));
        true
    }
}
