//! The state of one connection that its requests, its bodies and its timeouts share.
//!
//! Invariant: every state in which a connection waits for its client has a timeout, and a connection with a request in
//! progress is closed only if its client stops reading or loses its role. No connection has a timer of its own.

use std::{
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::Waker,
    time::Duration,
};

use futures_util::task::AtomicWaker;
use tokio::time::Instant;

use super::{
    config::ApiConfig, error::ApiError, eviction::RequestList, quota::ClientQuota, role::ClientRole,
    unsent::UnsentResponses,
};
use crate::mutex::lock;

/// For the request of a connection beyond a limit, and again for the acknowledgement of its GOAWAY.
const REFUSED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection that was used more recently is not displaced, because a request is likely to cross its closure.
const MIN_DISPLACED_IDLE_TIME: Duration = Duration::from_secs(2);
/// A burst of calls has ended once none has got `busy` for this long.
const BURST_END_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Open,
    /// The client gets a GOAWAY, or `Connection: close`. Requests in progress and in flight are served.
    Draining,
    Closed,
}

#[derive(Clone, Copy)]
pub struct Activity {
    pub request_count: usize,
    pub unsent_chunk_count: usize,
    has_had_request: bool,
    changed_at: Instant,
    /// When a request last got `busy`.
    busy_at: Option<Instant>,
    phase: Phase,
    phase_started_at: Instant,
}

impl Activity {
    fn enter_phase(&mut self, phase: Phase, now: Instant) {
        self.phase = phase;
        self.phase_started_at = now;
    }

    /// Returns when the phase ends, unless the client does something before.
    fn find_deadline(&self, config: &ApiConfig, is_refused: bool) -> Option<Instant> {
        let (start, timeout_ms) = match self.phase {
            _ if is_refused => return Some(self.phase_started_at + REFUSED_CONNECTION_TIMEOUT),
            _ if self.unsent_chunk_count > 0 => (self.changed_at, config.send_timeout_ms),
            _ if self.request_count > 0 => return None,
            Phase::Open if self.has_had_request => (self.changed_at, config.idle_timeout_ms),
            _ => (self.changed_at.max(self.phase_started_at), config.request_timeout_ms),
        };
        Some(start + Duration::from_millis(timeout_ms))
    }
}

pub struct Connection {
    pub client: Arc<ClientQuota>,
    pub role: ClientRole,
    /// Whether the peer is in `trusted_proxies`.
    pub is_proxy: bool,
    /// The earliest expiry in the client's certificate chain, as Unix time.
    expires_at_ms: u64,
    /// The reply to requests, if the connection is beyond a limit or has no role.
    pub refusal: OnceLock<ApiError>,
    /// The reply to new requests while their HTTP/2 streams do not fit.
    pub stream_refusal: Mutex<Option<ApiError>>,
    activity: Mutex<Activity>,
    pub unsent_responses: UnsentResponses,
    /// Whether a request uses the overhead that `CONNECTION_BYTES` includes.
    pub is_prepaid_request_active: AtomicBool,
    /// Streams whose request body waits in the HTTP library until the client takes their responses.
    pub unread_body_count: AtomicUsize,
    /// The bidirectional calls.
    pub streams: RequestList,
    pub evicted_requests: RequestList,
    /// Since when no byte has been read for lack of capacity.
    pub read_paused_at: Mutex<Option<Instant>>,
    pub has_subscribed: AtomicBool,
    pub has_submitted: AtomicBool,
    pub is_http2: AtomicBool,
    pub is_new_turn: AtomicBool,
    pub is_read_paused: AtomicBool,
    /// Whether a turn without any I/O could release a charge, or find capacity to read.
    pub needs_periodic_turn: AtomicBool,
    waker: AtomicWaker,
}

impl Connection {
    pub fn new(
        client: Arc<ClientQuota>,
        role: ClientRole,
        is_proxy: bool,
        expires_at_ms: u64,
        refusal: Option<ApiError>,
    ) -> Arc<Self> {
        let now = Instant::now();
        Arc::new(Self {
            client,
            role,
            is_proxy,
            expires_at_ms,
            refusal: refusal.map(OnceLock::from).unwrap_or_default(),
            stream_refusal: Mutex::default(),
            activity: Mutex::new(Activity {
                request_count: 0,
                unsent_chunk_count: 0,
                has_had_request: false,
                changed_at: now,
                busy_at: None,
                phase: Phase::Open,
                phase_started_at: now,
            }),
            unsent_responses: UnsentResponses::default(),
            is_prepaid_request_active: AtomicBool::default(),
            unread_body_count: AtomicUsize::default(),
            streams: RequestList::default(),
            evicted_requests: RequestList::default(),
            read_paused_at: Mutex::default(),
            has_subscribed: AtomicBool::default(),
            has_submitted: AtomicBool::default(),
            is_http2: AtomicBool::default(),
            is_new_turn: AtomicBool::default(),
            is_read_paused: AtomicBool::default(),
            needs_periodic_turn: AtomicBool::default(),
            waker: AtomicWaker::new(),
        })
    }

    pub fn update_activity(&self, update: impl FnOnce(&mut Activity)) {
        let mut activity = lock(&self.activity);
        update(&mut activity);
        activity.has_had_request = true;
        activity.changed_at = Instant::now();
    }

    /// The connection's task calls it before each poll of the HTTP library.
    pub fn begin_turn(&self, waker: &Waker) -> Phase {
        self.waker.register(waker);
        self.is_new_turn.store(true, Relaxed);
        lock(&self.activity).phase
    }

    pub fn resume_reading(&self) {
        if self.is_read_paused.swap(false, Relaxed) {
            self.waker.wake();
        }
    }

    pub fn record_busy(&self) {
        lock(&self.activity).busy_at = Some(Instant::now());
    }

    /// Drains the connection, unless it is in a burst: some clients fail the calls that they have queued for it.
    pub fn request_replacement(&self) {
        if lock(&self.activity).busy_at.is_none_or(|at| at.elapsed() >= BURST_END_DELAY) {
            self.start_draining();
        }
    }

    pub fn start_draining(&self) {
        let mut activity = lock(&self.activity);
        if activity.phase == Phase::Open {
            activity.enter_phase(Phase::Draining, Instant::now());
            self.waker.wake();
        }
    }

    /// Drains the connection if it is idle, and returns whether it is. Requests in flight get `refusal`.
    pub fn try_displace(&self, now: Instant, refusal: &ApiError) -> bool {
        let mut activity = lock(&self.activity);
        let is_displaced = activity.request_count == 0
            && now.saturating_duration_since(activity.changed_at) >= MIN_DISPLACED_IDLE_TIME
            && self.refusal.set(refusal.clone()).is_ok();
        if is_displaced && activity.phase == Phase::Open {
            activity.enter_phase(Phase::Draining, now);
            self.waker.wake();
        }
        is_displaced
    }

    /// The window update that an unread stream waits for may be behind the input that its own charge has paused.
    fn end_blocking_uploads(&self, now: Instant, config: &ApiConfig) {
        let timeout = Duration::from_millis(config.request_timeout_ms);
        if lock(&self.read_paused_at).take_if(|paused_at| *paused_at + timeout <= now).is_none() {
            return;
        }
        let error = ApiError::at_limit("client_max_in_flight_bytes", self.client.http2_bytes.get_limit());
        self.streams.list_requests().iter().for_each(|stream| stream.discard_unread_body(&error));
    }

    /// Applies the timeouts. The wall clock can be set, so the certificate's expiry is compared on each call too.
    pub fn handle_sweep(&self, now: Instant, unix_ms: u64, config: &ApiConfig) {
        self.unsent_responses.cancel_blocking_responses(now, config);
        self.end_blocking_uploads(now, config);
        let holds_evicted_response =
            self.evicted_requests.list_requests().iter().any(|request| request.is_response_overdue(now));
        let mut activity = lock(&self.activity);
        let is_due = activity.find_deadline(config, self.refusal.get().is_some()).is_some_and(|at| at <= now);
        let can_drain =
            activity.phase == Phase::Open && activity.unsent_chunk_count == 0 && self.is_http2.load(Relaxed);
        // A certificate is valid until the end of its last second.
        if unix_ms / 1000 > self.expires_at_ms / 1000 || (is_due && !can_drain) || holds_evicted_response {
            activity.enter_phase(Phase::Closed, now);
        } else if is_due {
            activity.enter_phase(Phase::Draining, now);
        } else if !self.needs_periodic_turn.load(Relaxed) {
            return;
        }
        self.waker.wake();
    }
}
