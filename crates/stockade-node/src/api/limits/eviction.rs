//! A request body that the replica can end while its handler waits, or is not polled at all.
//!
//! Invariant: an upload is evicted only for a client that would then hold less than the incomplete uploads of the
//! evicted one did. So equal clients evict nothing, and a client whose messages only wait for their blocks loses nothing.
//! Memory: one [`Upload`] per request.

use std::{
    pin::Pin,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use foldhash::HashMap;
use hyper::body::{Body, Frame, Incoming};

use super::{budget::Budget, error::ApiError};
use crate::mutex::lock;

struct UploadState {
    body: Option<Incoming>,
    /// Why the replica has ended the upload.
    error: Option<ApiError>,
    waker: Option<Waker>,
    /// The connection's count of unread bodies, while it includes this one.
    unread_body_count: Option<Arc<AtomicUsize>>,
}

pub struct Upload {
    state: Mutex<UploadState>,
    budget: Arc<Budget>,
    /// What the request is charged while its body is incomplete, and an eviction would release.
    pub held_bytes: AtomicUsize,
}

impl UploadState {
    fn clear_unread(&mut self) {
        self.unread_body_count.take().inspect(|count| _ = count.fetch_sub(1, Relaxed));
    }
}

impl Drop for UploadState {
    fn drop(&mut self) {
        self.clear_unread();
    }
}

impl Upload {
    pub fn new(body: Incoming, budget: Arc<Budget>) -> Arc<Self> {
        let state =
            Mutex::new(UploadState { body: Some(body), error: None, waker: None, unread_body_count: None });
        Arc::new(Self { state, budget, held_bytes: AtomicUsize::new(0) })
    }

    pub fn poll_frame(&self, context: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, ApiError>>> {
        let mut state = lock(&self.state);
        let UploadState { body: Some(body), error: None, .. } = &mut *state else {
            return Poll::Ready(state.error.clone().map(Err));
        };
        let frame = Pin::new(body).poll_frame(context);
        if frame.is_pending() {
            state.waker = Some(context.waker().clone());
        }
        frame.map_err(|error| ApiError::invalid(format!("cannot read the request body: {error}")))
    }

    /// Returns how many more bytes the request has declared.
    pub fn get_remaining_bytes(&self) -> u64 {
        lock(&self.state).body.as_ref().map_or(0, |body| body.size_hint().lower())
    }

    /// With `count`, the body counts there as unread until it is taken, dropped or passed `None`.
    pub fn set_unread(&self, count: Option<&Arc<AtomicUsize>>) {
        let mut state = lock(&self.state);
        match count.filter(|_| state.body.is_some()) {
            Some(count) if state.unread_body_count.is_none() => {
                count.fetch_add(1, Relaxed);
                state.unread_body_count = Some(count.clone());
            }
            Some(_) => {}
            None => state.clear_unread(),
        }
    }

    pub fn is_unread(&self) -> bool {
        lock(&self.state).unread_body_count.is_some()
    }

    /// Dropping the result discards the frames that the HTTP library holds.
    pub fn take_body(&self) -> Option<Incoming> {
        let mut state = lock(&self.state);
        state.clear_unread();
        state.body.take()
    }

    /// Keeps the body, since an HTTP/1 client that is still sending gets its reply only if that is read.
    pub fn fail_upload(&self, error: &ApiError) {
        let mut state = lock(&self.state);
        self.held_bytes.store(0, Relaxed);
        state.error = Some(error.clone());
        state.waker.take().into_iter().for_each(Waker::wake);
    }
}

/// Bound: twice the most uploads that existed at one time.
#[derive(Default)]
pub struct UploadList(Mutex<Vec<Weak<Upload>>>);

impl UploadList {
    pub fn register_upload(&self, upload: &Arc<Upload>) {
        let mut uploads = lock(&self.0);
        if uploads.len() == uploads.capacity() {
            uploads.retain(|upload| upload.strong_count() > 0);
        }
        uploads.push(Arc::downgrade(upload));
    }

    pub fn list_uploads(&self) -> Vec<Arc<Upload>> {
        lock(&self.0).iter().filter_map(Weak::upgrade).collect()
    }

    /// Evicts uploads that hold `excess_bytes` together, and returns whether it found that many. Each is the largest of
    /// the client whose incomplete uploads then hold the most, which must be more than `share_bytes`.
    pub fn try_evict_uploads(&self, excess_bytes: usize, share_bytes: usize, error: &ApiError) -> bool {
        let mut by_client = HashMap::<_, Vec<_>>::default();
        for upload in self.list_uploads() {
            let held_bytes = upload.held_bytes.load(Relaxed);
            by_client.entry(Arc::as_ptr(&upload.budget)).or_default().push((held_bytes, upload));
        }
        let mut candidates = Vec::new();
        for mut uploads in by_client.into_values() {
            uploads.sort_unstable_by_key(|(held_bytes, _)| *held_bytes);
            let mut client_bytes = 0;
            for (held_bytes, upload) in uploads {
                client_bytes += held_bytes;
                candidates.extend((client_bytes > share_bytes).then_some((client_bytes, held_bytes, upload)));
            }
        }
        candidates.sort_unstable_by_key(|(client_bytes, ..)| std::cmp::Reverse(*client_bytes));
        let mut freed_bytes = 0;
        let last_index = candidates.iter().position(|(_, held_bytes, _)| {
            freed_bytes += held_bytes;
            freed_bytes >= excess_bytes
        });
        let Some(last_index) = last_index else { return false };
        candidates[..=last_index].iter().for_each(|(.., upload)| upload.fail_upload(error));
        true
    }
}
