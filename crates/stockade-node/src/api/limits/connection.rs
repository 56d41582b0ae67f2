//! The state of one connection that its requests, its bodies and its timeouts share.
//!
//! Invariant: every state in which a connection waits for its client has a timeout.

use std::{
    sync::{
        Arc, Mutex, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::time::{Instant, sleep, sleep_until};

use super::{error::ApiError, mutex::lock, quota::ClientQuota, role::ClientRole};

const REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_secs(1);
const UNREAD_RESPONSE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Oversized connections are replaced while a limit of HTTP/2 state is used beyond this share.
const REPLACEMENT_PERCENT: usize = 50;

/// The state that the chunks of one response frame share.
pub struct UnsentFrame {
    /// When the frame was created, or the HTTP library last finished one of its chunks.
    pub used_at: Mutex<Instant>,
}

#[derive(Clone, Copy, Default)]
pub struct Activity {
    pub request_count: usize,
    pub unsent_chunk_count: usize,
    /// `None` before the first request.
    changed_at: Option<Instant>,
}

pub struct Connection {
    pub client: Arc<ClientQuota>,
    pub role: ClientRole,
    /// The reply to every request, if the connection is beyond a limit.
    pub refusal: OnceLock<ApiError>,
    activity: Mutex<Activity>,
    /// The response frames of more than one chunk. Bound: `client_max_unsent_bytes`.
    large_frames: Mutex<Vec<Weak<UnsentFrame>>>,
    /// What remains of `READ_BYTES_PER_POLL`.
    pub read_allowance_bytes: AtomicUsize,
    /// Streams whose request body waits in the HTTP library until the client takes their responses.
    pub unread_body_count: AtomicUsize,
    /// Whether most of the charge for its HTTP/2 streams is for ones that have ended.
    pub is_oversized: AtomicBool,
}

impl Connection {
    pub fn new(client: Arc<ClientQuota>, role: ClientRole, refusal: Option<ApiError>) -> Arc<Self> {
        Arc::new(Self {
            client,
            role,
            refusal: refusal.map(OnceLock::from).unwrap_or_default(),
            activity: Mutex::default(),
            large_frames: Mutex::default(),
            read_allowance_bytes: AtomicUsize::default(),
            unread_body_count: AtomicUsize::default(),
            is_oversized: AtomicBool::default(),
        })
    }

    pub fn update_activity(&self, update: impl FnOnce(&mut Activity)) {
        let mut activity = lock(&self.activity);
        update(&mut activity);
        activity.changed_at = Some(Instant::now());
    }

    /// Returns whether the client should move to a new connection, because only closing this one releases its charge.
    pub fn needs_replacement(&self) -> bool {
        self.is_oversized.load(Relaxed) && self.client.http2_bytes.is_used_beyond(REPLACEMENT_PERCENT)
    }

    pub fn register_large_frame(&self, frame: &Arc<UnsentFrame>) {
        let mut frames = lock(&self.large_frames);
        frames.retain(|frame| frame.strong_count() > 0);
        frames.push(Arc::downgrade(frame));
    }

    /// Returns once `max_unsent_bytes` refuses a request while a large response has not been read for `timeout`.
    /// Only closing the connection releases a response that the HTTP library holds.
    pub async fn wait_for_blocking_response(&self, timeout: Duration) {
        loop {
            let refusal_count = self.client.unsent_bytes.get_shared_refusal_count();
            sleep(UNREAD_RESPONSE_CHECK_INTERVAL).await;
            let is_unread = |frame: Arc<UnsentFrame>| lock(&frame.used_at).elapsed() >= timeout;
            if self.client.unsent_bytes.get_shared_refusal_count() != refusal_count
                && lock(&self.large_frames).iter().filter_map(Weak::upgrade).any(is_unread)
            {
                return;
            }
        }
    }

    /// Returns once the client has sent no request, or has taken no response data, for too long.
    pub async fn wait_until_stalled(&self, request_timeout: Duration, idle_timeout: Duration) {
        // The preface of HTTP/2 can cause a refusal after this call has begun.
        let request_deadline = Instant::now() + request_timeout;
        sleep(REFUSED_CONNECTION_LIFETIME.min(request_timeout)).await;
        if self.refusal.get().is_none() {
            sleep_until(request_deadline).await;
        }
        loop {
            let activity = *lock(&self.activity);
            let Some(changed_at) = activity.changed_at.filter(|_| self.refusal.get().is_none()) else {
                return;
            };
            let is_handler_working = activity.request_count > 0 && activity.unsent_chunk_count == 0;
            let deadline = if is_handler_working { Instant::now() } else { changed_at } + idle_timeout;
            if deadline <= Instant::now() {
                return;
            }
            sleep_until(deadline).await;
        }
    }
}
