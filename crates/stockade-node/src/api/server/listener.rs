//! Accepts connections, and serves HTTP on each.
//!
//! Invariant: a connection counts against its address from the moment it is accepted, and every state in which
//! it waits for the client has a timeout.
//! Memory: `CONNECTION_BYTES` per connection and `LARGE_WINDOW_POOL_BYTES`, besides what is charged to the client.

use std::{
    collections::VecDeque,
    convert::Infallible,
    future::poll_fn,
    pin::pin,
    sync::{Arc, Mutex, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::FutureExt;
use hyper::{Request, Version, body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use stockade_proto::ErrorCode;
use stockade_types::Digest;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::AbortHandle,
    time::{Instant, sleep, timeout},
};

use super::request::Router;
use crate::{
    NodeConfig,
    api::{
        limits::{
            ApiError, BUFFER_BYTES, Charge, ClientKey, ClientQuota, ClientRole, Connection,
            LARGE_WINDOW_BYTES, MAX_PENDING_RESET_STREAMS, MeteredStream, READ_BYTES_PER_POLL,
            RECEIVE_WINDOW_BYTES, ServeError, TlsContext, find_earliest_expiry_ms, lock,
        },
        operations::{Api, ApiResources},
    },
    node_status::get_unix_ms,
};

/// Without this limit the kernel accepts data in bursts of up to a megabyte, between which a slow reader appears idle.
#[cfg(target_os = "linux")]
const MAX_SOCKET_UNSENT_BYTES: u32 = 32 << 10;
const MAX_CONCURRENT_STREAMS: u32 = 1024;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Connections beyond a limit that are kept briefly to get a busy reply.
pub const MAX_REFUSED_CONNECTIONS: usize = 64;
/// While all slots are taken. Refused connections that send nothing then cannot hold the accept rate below
/// `MAX_REFUSED_CONNECTIONS` per this time.
const MIN_REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_millis(100);
/// Pause after a failed `accept`, which usually means that file descriptors have run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How often a connection compares its client certificate's expiry with the clock.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ACCEPT_WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// The connections beyond a limit that wait for their busy reply, oldest first.
#[derive(Default)]
struct RefusedConnections(VecDeque<(Instant, AbortHandle)>);

impl RefusedConnections {
    /// Closes the oldest ones if none finishes in time. New connections wait in the listen queue meanwhile.
    async fn wait_for_free_slot(&mut self) {
        loop {
            self.0.retain(|(_, task)| !task.is_finished());
            if self.0.len() < MAX_REFUSED_CONNECTIONS {
                return;
            }
            let is_old =
                |(accepted_at, _): &&(Instant, _)| accepted_at.elapsed() >= MIN_REFUSED_CONNECTION_LIFETIME;
            self.0
                .iter()
                .take_while(is_old)
                .take(MAX_REFUSED_CONNECTIONS / 4)
                .for_each(|(_, task)| task.abort());
            sleep(Duration::from_millis(1)).await;
        }
    }
}

/// Serves clients until the event loop stops.
pub async fn serve_api(config: NodeConfig, resources: ApiResources) -> Result<(), ServeError> {
    let api = Arc::new(Api::start(config, &resources)?);
    let ApiResources { listener, tls, events, .. } = resources;
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let server = Arc::new(Server { api: api.clone(), router: Router::new(api.clone()), tls });
    tokio::select! {
        () = api.handle_events(events) => Ok(()),
        never = server.accept_connections(listener) => match never {},
    }
}

struct Server {
    api: Arc<Api>,
    router: Arc<Router>,
    /// The current content of the TLS files.
    tls: Option<watch::Receiver<Arc<TlsContext>>>,
}

impl Server {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) -> Infallible {
        let mut refused_connections = RefusedConnections::default();
        // Dropping the set closes every connection.
        let mut connections = tokio::task::JoinSet::new();
        // The connections whose TLS handshake is incomplete, oldest first. Each task holds its marker until then.
        let mut handshakes = VecDeque::<(Weak<()>, AbortHandle)>::new();
        let mut next_warning_at = Instant::now();
        loop {
            let (socket, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    if Instant::now() >= next_warning_at {
                        next_warning_at = Instant::now() + ACCEPT_WARNING_INTERVAL;
                        tracing::warn!(%error, "cannot accept an API connection");
                    }
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            while connections.try_join_next().is_some() {}
            let client = self.api.quotas.get_client(ClientKey::from_address(address.ip()));
            handshakes.retain(|(marker, _)| marker.strong_count() > 0);
            let mut admission = client.connections.try_charge(1);
            // Otherwise addresses without a certificate could hold every connection.
            if admission.is_err()
                && client.connections.is_within_basic_share(1)
                && let Some((_, oldest)) = handshakes.pop_front()
            {
                oldest.abort();
                admission = Ok(client.connections.force_charge(1));
            }
            let handshake_marker = Arc::new(());
            let (marker, is_admitted) = (Arc::downgrade(&handshake_marker), admission.is_ok());
            if !is_admitted {
                refused_connections.wait_for_free_slot().await;
            }
            let task =
                connections.spawn(self.clone().serve_socket(socket, client, admission, handshake_marker));
            if !is_admitted {
                refused_connections.0.push_back((Instant::now(), task));
            } else if self.tls.is_some() {
                handshakes.push_back((marker, task));
            }
        }
    }

    async fn serve_socket(
        self: Arc<Self>,
        socket: TcpStream,
        address_client: Arc<ClientQuota>,
        admission: Result<Charge, ApiError>,
        handshake_marker: Arc<()>,
    ) {
        let (mut refusal, mut charge) = (admission.as_ref().err().cloned(), admission.ok());
        // This fails only for a socket that is already closed.
        let _ = socket.set_nodelay(true);
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_SOCKET_UNSENT_BYTES);
        let Some(mut tls) = self.tls.clone() else {
            return self.serve_http(socket, address_client, ClientRole::Write, refusal).await;
        };
        let context = tls.borrow_and_update().clone();
        let request_timeout = Duration::from_millis(self.api.config.request_timeout_ms);
        let stream = match timeout(request_timeout, context.acceptor.accept(socket)).await {
            Ok(Ok(stream)) => stream,
            Ok(Err(error)) => return tracing::debug!(%error, "TLS handshake failed"),
            Err(_) => return,
        };
        drop(handshake_marker);
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        let Some(role) = context.find_role(&chain) else {
            let message =
                "the client's key is in api.tls.denied_client_keys_file, or its certificate has expired";
            let refusal = Some(ApiError::new(ErrorCode::Forbidden, message));
            return self.serve_http(stream, address_client, ClientRole::Monitor, refusal).await;
        };
        let create_key =
            if role == ClientRole::Write { ClientKey::Certificate } else { ClientKey::ReadOnlyCertificate };
        let key = chain.first().map(|der| create_key(Digest::of_parts("stockade/client", [&der[..]])));
        let client = key.map_or_else(|| address_client.clone(), |key| self.api.quotas.get_client(key));
        // The address pays for the handshake, and for the brief life of a connection that the certificate cannot pay for.
        if key.is_some() && charge.take().is_some() {
            let admission = client.connections.try_charge(1);
            refusal = admission.as_ref().err().cloned();
            charge = Some(admission.unwrap_or_else(|_| address_client.connections.force_charge(1)));
        }
        let _charge = charge;
        let wait_for_role_change = async {
            let expires_at_ms = find_earliest_expiry_ms(&chain).unwrap_or(0);
            loop {
                // The wall clock can be set, so a single timer could miss the expiry.
                let is_check_due = match timeout(EXPIRY_CHECK_INTERVAL, tls.changed()).await {
                    Ok(Ok(())) => true,
                    Ok(Err(_)) => return,
                    Err(_) => get_unix_ms() > expires_at_ms,
                };
                if is_check_due && tls.borrow_and_update().find_role(&chain) != Some(role) {
                    return;
                }
            }
        };
        tokio::select! {
            () = self.serve_http(stream, client, role, refusal) => {}
            () = wait_for_role_change => {}
        }
    }

    async fn serve_http(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        client: Arc<ClientQuota>,
        role: ClientRole,
        refusal: Option<ApiError>,
    ) {
        let config = &self.api.config;
        let [request_timeout, idle_timeout] =
            [config.request_timeout_ms, config.idle_timeout_ms].map(Duration::from_millis);
        let large_window = Mutex::new(client.large_windows.try_charge(1).ok());
        let window_bytes =
            if lock(&large_window).is_some() { LARGE_WINDOW_BYTES } else { RECEIVE_WINDOW_BYTES };
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder
            .http1()
            .max_buf_size(BUFFER_BYTES as usize)
            .keep_alive(refusal.is_none())
            .writev(true)
            .half_close(true);
        (builder.http2().timer(TokioTimer::new()))
            .keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .initial_connection_window_size(window_bytes)
            .initial_stream_window_size(window_bytes)
            .max_frame_size(BUFFER_BYTES)
            // A response is polled only once its previous chunk is written, so a stream queues at most two.
            .max_send_buf_size(1)
            .max_pending_accept_reset_streams(MAX_PENDING_RESET_STREAMS)
            .max_concurrent_streams(MAX_CONCURRENT_STREAMS);
        let connection = Connection::new(client, role, refusal);
        let service = service_fn(|request: Request<Incoming>| {
            // The first request reveals the protocol, and HTTP/1 has no window.
            if request.version() != Version::HTTP_2 {
                lock(&large_window).take();
            }
            self.router.handle_request(&connection, request).map(Ok::<_, Infallible>)
        });
        let stream = TokioIo::new(MeteredStream::new(stream, connection.clone()));
        let mut serving = pin!(builder.serve_connection(stream, service));
        let mut has_sent_goaway = false;
        // The timer of `wait_for_blocking_response` also polls an idle connection once per second.
        let serving = poll_fn(|context| {
            connection.read_allowance_bytes.store(READ_BYTES_PER_POLL, Relaxed);
            let result = serving.as_mut().poll(context);
            if result.is_pending() && !has_sent_goaway && connection.needs_replacement() {
                has_sent_goaway = true;
                serving.as_mut().graceful_shutdown();
                context.waker().wake_by_ref();
            }
            result
        });
        tokio::select! {
            result = serving => if let Err(error) = result {
                tracing::debug!(%error, "API connection failed");
            },
            () = connection.wait_until_stalled(request_timeout, idle_timeout) => {}
            () = connection.wait_for_blocking_response(request_timeout) => {}
        }
    }
}
