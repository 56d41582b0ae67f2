//! The threads that write to subscribers' sockets, so that a block's pages delay no receipt.
//!
//! Invariant: a connection that has submitted runs on the API's threads, whatever else it does.

use std::{
    future::poll_fn,
    io,
    num::NonZeroUsize,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::Poll,
};

use futures_util::{FutureExt, future::BoxFuture};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinSet,
};

use super::connection_table::ConnectionCell;
use crate::api::limits::Connection;

/// Dropping it ends the threads and their tasks.
pub struct SubscriberThreads(Option<Runtime>);

impl SubscriberThreads {
    /// The sockets stay registered with the API's runtime, so this one has only timers.
    pub fn start(thread_count: NonZeroUsize) -> io::Result<(Self, Handle)> {
        let mut builder = Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(thread_count.get()).thread_name("api-subscribe").enable_time().build()?;
        let handle = runtime.handle().clone();
        Ok((Self(Some(runtime)), handle))
    }
}

impl Drop for SubscriberThreads {
    /// A runtime cannot be dropped on another one's thread.
    fn drop(&mut self) {
        let runtime = self.0.take();
        std::thread::spawn(move || drop(runtime)).join().ok();
    }
}

fn is_subscriber(connection: &Connection) -> bool {
    connection.has_subscribed.load(Relaxed) && !connection.has_submitted.load(Relaxed)
}

/// Spawns the handlers of a connection's HTTP/2 streams.
#[derive(Clone)]
pub struct StreamExecutor {
    pub connection: Arc<Connection>,
    pub api_runtime: Handle,
    pub subscriber_runtime: Handle,
}

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, handler: F) {
        if is_subscriber(&self.connection) { &self.subscriber_runtime } else { &self.api_runtime }
            .spawn(handler);
    }
}

/// Polls `serving` until it ends, or until `is_due`, and then returns it.
async fn poll_until(
    mut serving: BoxFuture<'static, ()>,
    is_due: impl Fn() -> bool,
) -> Option<BoxFuture<'static, ()>> {
    let is_unfinished = poll_fn(|context| match serving.poll_unpin(context) {
        Poll::Ready(()) => Poll::Ready(false),
        Poll::Pending if is_due() => Poll::Ready(true),
        Poll::Pending => Poll::Pending,
    });
    is_unfinished.await.then_some(serving)
}

/// Runs a connection, on `subscriber_runtime` from its first subscription to its first submission.
pub async fn run_connection(
    serving: BoxFuture<'static, ()>,
    cell: ConnectionCell,
    subscriber_runtime: Handle,
) {
    let is_moved = move || cell.get().is_some_and(|connection| is_subscriber(connection));
    let Some(serving) = poll_until(serving, is_moved.clone()).await else { return };
    // Dropping the set closes the connection.
    let mut task = JoinSet::new();
    task.spawn_on(poll_until(serving, move || !is_moved()), &subscriber_runtime);
    if let Some(Ok(Some(serving))) = task.join_next().await {
        serving.await;
    }
}
