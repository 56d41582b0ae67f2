//! The parts of large responses that the HTTP library has not taken yet.
//!
//! Invariant: a response that blocks other clients' reads is cancelled alone, so its connection's other calls continue.
//! Memory: each chunk is charged to its client.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use bytes::Bytes;
use hyper::body::Frame;
use tokio::time::Instant;
use tonic::Status;

use super::{budget::Budget, config::ApiConfig, error::ApiError};
use crate::mutex::lock;

/// The frames of one response, oldest first.
pub struct PendingFrames {
    pub frames: VecDeque<Result<Frame<Bytes>, Status>>,
    /// When the HTTP library last took a frame.
    pub used_at: Instant,
}

struct Registration {
    pending: Weak<Mutex<PendingFrames>>,
    budget: Arc<Budget>,
    /// The refusals of the replica's limit at the previous sweep.
    refusal_count: usize,
}

/// The responses of one connection that have more than one chunk. Bound: its streams.
#[derive(Default)]
pub struct UnsentResponses(Mutex<Vec<Registration>>);

impl UnsentResponses {
    pub fn register_response(&self, pending: &Arc<Mutex<PendingFrames>>, budget: Arc<Budget>) {
        let refusal_count = budget.get_shared_refusal_count();
        let mut registrations = lock(&self.0);
        registrations.retain(|registration| registration.pending.strong_count() > 0);
        registrations.push(Registration { pending: Arc::downgrade(pending), budget, refusal_count });
    }

    /// Cancels the responses that were not read for `request_timeout_ms`, if their limit has refused a request since the
    /// previous call.
    pub fn cancel_blocking_responses(&self, now: Instant, config: &ApiConfig) {
        let timeout = Duration::from_millis(config.request_timeout_ms);
        lock(&self.0).retain_mut(|registration| {
            let Some(pending) = registration.pending.upgrade() else { return false };
            let refusal_count = registration.budget.get_shared_refusal_count();
            let has_refused =
                std::mem::replace(&mut registration.refusal_count, refusal_count) != refusal_count;
            let mut pending = lock(&pending);
            let is_blocking = has_refused && pending.used_at + timeout <= now && !pending.frames.is_empty();
            if is_blocking {
                let error = ApiError::at_limit("max_unsent_bytes", config.max_unsent_bytes);
                pending.frames = [Err(error.into())].into();
            }
            !is_blocking
        });
    }
}
