//! The threads that read stored history for clients.
//!
//! Invariant: they start with the API, so no request depends on the start of a thread. Tokio's blocking pool panics
//! if that fails.
//! Memory: each queued read holds one of its client's `client_max_reads` permits.

use std::{
    io,
    sync::{Arc, Mutex, mpsc},
};

use stockade_proto::ErrorCode;
use tokio::sync::oneshot;

use crate::{api::limits::ApiError, mutex::lock};

const READ_THREAD_COUNT: usize = 4;

/// The threads end when this is dropped.
pub struct ReadPool(mpsc::Sender<Box<dyn FnOnce() + Send>>);

impl ReadPool {
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let receiver = Arc::new(Mutex::new(receiver));
        for _ in 0..READ_THREAD_COUNT {
            let receiver = receiver.clone();
            let receive_job = move || lock(&receiver).recv().ok();
            let run_jobs = move || std::iter::from_fn(receive_job).for_each(|job| job());
            std::thread::Builder::new().name("api-read".into()).spawn(run_jobs)?;
        }
        Ok(Self(sender))
    }

    pub async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (sender, result) = oneshot::channel();
        // A job that cannot be queued drops `sender`.
        let _ = self.0.send(Box::new(move || _ = sender.send(read())));
        result.await.map_err(|_| ApiError::new(ErrorCode::Unavailable, "the read thread has ended"))?
    }
}
