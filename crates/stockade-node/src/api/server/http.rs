//! Serves HTTP/1 and HTTP/2 on one connection. Every setting of the libraries that a client can notice is set here.

use std::{convert::Infallible, future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use futures_util::FutureExt;
use hyper::service::service_fn;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto,
};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{request::Router, subscriber_threads::StreamExecutor};
use crate::api::limits::{
    BUFFER_BYTES, Connection, MAX_CONCURRENT_STREAMS, MAX_PENDING_RESET_STREAMS, MeteredStream, Phase,
    STREAM_WINDOW_BYTES,
};

/// Below the idle timeouts of proxies that count pings, which start at 30 s.
const PING_INTERVAL: Duration = Duration::from_secs(20);
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// The maximum. h2 closes a connection whose small DATA frames exceed half of it, at 256 bytes each, and counts those of
/// refused requests for the life of the connection.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// Browsers and proxies send about 30. hyper keeps this many on the stack, and replies 431 to more.
const MAX_HTTP1_HEADERS: usize = 100;

fn create_builder(executor: StreamExecutor, is_keep_alive: bool) -> auto::Builder<StreamExecutor> {
    let mut builder = auto::Builder::new(executor);
    (builder.http1())
        .max_buf_size(BUFFER_BYTES as usize)
        .max_headers(MAX_HTTP1_HEADERS)
        // hyper's timer would also close an idle connection. `Connection` has the timeouts.
        .header_read_timeout(None)
        .keep_alive(is_keep_alive)
        .writev(true)
        .half_close(true);
    (builder.http2().timer(TokioTimer::new()))
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .adaptive_window(false)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .max_frame_size(BUFFER_BYTES)
        .max_header_list_size(BUFFER_BYTES)
        // A response is polled only once its previous chunk is written, so a stream queues at most two.
        .max_send_buf_size(1)
        .max_pending_accept_reset_streams(MAX_PENDING_RESET_STREAMS)
        // The default closes a connection after 1,024 late frames of refused requests. `MeteredStream` bounds their memory.
        .max_local_error_reset_streams(None)
        .max_concurrent_streams(MAX_CONCURRENT_STREAMS);
    builder
}

/// Returns when the connection has ended.
pub async fn serve_http(
    router: &Arc<Router>,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    connection: Arc<Connection>,
) {
    let builder =
        create_builder(router.create_executor(connection.clone()), connection.refusal.get().is_none());
    let service = service_fn(|request| router.handle_request(&connection, request).map(Ok::<_, Infallible>));
    let stream = TokioIo::new(MeteredStream::new(stream, connection.clone()));
    let mut serving = pin!(builder.serve_connection(stream, service));
    let mut is_draining = false;
    let result = poll_fn(|context| {
        match connection.begin_turn(context.waker()) {
            Phase::Closed => return Poll::Ready(Ok(())),
            Phase::Draining if !std::mem::replace(&mut is_draining, true) => {
                serving.as_mut().graceful_shutdown()
            }
            Phase::Open | Phase::Draining => {}
        }
        serving.as_mut().poll(context)
    });
    if let Err(error) = result.await {
        tracing::debug!(%error, "API connection failed");
    }
}
