//! Accepts connections, and passes each request to the gRPC or the JSON handler.
//!
//! Invariant: a connection counts against its address from the moment it is accepted, and every state in which
//! it waits for the client has a timeout.
//! Memory: [`CONNECTION_BYTES`] per connection and [`LARGE_WINDOW_POOL_BYTES`], besides what is charged to the client.

use std::{
    collections::VecDeque,
    convert::Infallible,
    future::{poll_fn, ready},
    pin::pin,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{FutureExt, future::Either};
use hyper::{
    HeaderMap, Request, Response, Version,
    body::Incoming,
    header::{CONTENT_TYPE, EXPECT, HeaderName, HeaderValue},
    http::request::Parts,
    service::service_fn,
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use stockade_client::proto::{ErrorCode, GROUP_ID_HEADER};
use stockade_types::Digest;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    task::AbortHandle,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Api,
    access::ClientRole,
    body::{ActiveRequest, REQUEST_OVERHEAD_BYTES, RequestBody, ResponseBody, UnsentFrame},
    error::ApiError,
    grpc::{self, GrpcRouter},
    json, lock,
    metered_stream::MeteredStream,
    quota::{Charge, ClientKey, ClientQuota},
    tls::find_earliest_expiry_ms,
};
use crate::snapshot::get_unix_ms;

/// The HTTP/2 receive window of a connection, which only a client that stops reading results can fill.
const RECEIVE_WINDOW_BYTES: u32 = 64 << 10;
/// Without this limit the kernel accepts data in bursts of up to a megabyte, between which a slow reader appears idle.
#[cfg(target_os = "linux")]
const MAX_SOCKET_UNSENT_BYTES: u32 = 32 << 10;
/// The window of up to [`MAX_LARGE_WINDOWS`] HTTP/2 connections. A connection uploads one window per round trip.
const LARGE_WINDOW_BYTES: u32 = 1 << 20;
pub(super) const MAX_LARGE_WINDOWS: usize = 16;
pub(super) const CLIENT_MAX_LARGE_WINDOWS: usize = 8;
pub(super) const LARGE_WINDOW_POOL_BYTES: usize = MAX_LARGE_WINDOWS * LARGE_WINDOW_BYTES as usize;
/// Bounds HTTP/1 headers and the read buffer, and each HTTP/2 frame.
const BUFFER_BYTES: u32 = 16 << 10;
pub(super) const CONNECTION_BYTES: usize = 2 * BUFFER_BYTES as usize;
/// Charged to the client of an HTTP/2 connection, in addition to its streams.
pub(super) const HTTP2_CONNECTION_BYTES: usize = RECEIVE_WINDOW_BYTES as usize;
/// Compressed headers expand about a hundredfold, and the library decodes all that it can read before it passes on
/// the first request.
pub(super) const READ_BYTES_PER_POLL: usize = 128 << 10;
const MAX_CONCURRENT_STREAMS: u32 = 1024;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Connections beyond a limit that are kept briefly to get a busy reply.
pub(crate) const MAX_REFUSED_CONNECTIONS: usize = 64;
const REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_secs(1);
/// While all slots are taken. Refused connections that send nothing then cannot hold the accept rate below
/// `MAX_REFUSED_CONNECTIONS` per this time.
const MIN_REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_millis(100);
/// Pause after a failed `accept`, which usually means that file descriptors have run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How often a connection compares its client certificate's expiry with the clock.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const UNREAD_RESPONSE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ACCEPT_WARNING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
pub(super) struct Activity {
    pub request_count: usize,
    pub unsent_chunk_count: usize,
    /// `None` before the first request.
    changed_at: Option<Instant>,
}

pub(super) struct Connection {
    pub client: Arc<ClientQuota>,
    role: ClientRole,
    /// The reply to every request, if the connection is beyond a limit.
    refusal: Option<ApiError>,
    activity: Mutex<Activity>,
    /// The response frames of more than one chunk. Bound: `client_max_unsent_bytes`.
    large_frames: Mutex<Vec<Weak<UnsentFrame>>>,
    /// What remains of [`READ_BYTES_PER_POLL`].
    pub read_allowance_bytes: AtomicUsize,
    /// Streams whose request body waits in the HTTP library until the client takes their responses.
    pub unread_body_count: AtomicUsize,
}

impl Connection {
    pub fn update_activity(&self, update: impl FnOnce(&mut Activity)) {
        let mut activity = lock(&self.activity);
        update(&mut activity);
        activity.changed_at = Some(Instant::now());
    }

    pub fn register_large_frame(&self, frame: &Arc<UnsentFrame>) {
        let mut frames = lock(&self.large_frames);
        frames.retain(|frame| frame.strong_count() > 0);
        frames.push(Arc::downgrade(frame));
    }

    /// Returns once `max_unsent_bytes` refuses a request while a large response has not been read for `timeout`.
    /// Only closing the connection releases a response that the HTTP library holds.
    async fn wait_for_blocking_response(&self, timeout: Duration) {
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
    async fn wait_until_stalled(&self, request_timeout: Duration, idle_timeout: Duration) {
        sleep(if self.refusal.is_some() { REFUSED_CONNECTION_LIFETIME } else { request_timeout }).await;
        loop {
            let activity = *lock(&self.activity);
            let Some(changed_at) = activity.changed_at.filter(|_| self.refusal.is_none()) else { return };
            let is_handler_working = activity.request_count > 0 && activity.unsent_chunk_count == 0;
            let deadline = if is_handler_working { Instant::now() } else { changed_at } + idle_timeout;
            if deadline <= Instant::now() {
                return;
            }
            sleep_until(deadline).await;
        }
    }
}

/// Returns the part of a request head that handlers read, and its size. The original can pin many read buffers.
fn copy_head(head: &Parts) -> (Parts, usize) {
    let (mut copy, ()) = Request::new(()).into_parts();
    let target = head.uri.path_and_query().map_or("/", |target| target.as_str());
    copy.method = head.method.clone();
    copy.version = head.version;
    copy.uri = target.parse().unwrap_or_default();
    let mut size_bytes = target.len() + head.method.as_str().len();
    for name in [EXPECT, HeaderName::from_static("grpc-encoding")] {
        if let Some(value) =
            head.headers.get(&name).and_then(|value| HeaderValue::from_bytes(value.as_bytes()).ok())
        {
            size_bytes += value.len();
            copy.headers.insert(name, value);
        }
    }
    (copy, size_bytes)
}

/// The connections beyond a limit that wait for their busy reply, oldest first.
#[derive(Default)]
struct RefusedConnections(VecDeque<(Instant, AbortHandle)>);

impl RefusedConnections {
    /// Closes the oldest ones if none finishes in time. New connections wait in the listen queue meanwhile.
    async fn make_room(&mut self) {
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

pub(super) struct Server {
    pub api: Arc<Api>,
    pub grpc: GrpcRouter,
}

impl Server {
    pub async fn accept_connections(self: Arc<Self>, listener: TcpListener) -> Infallible {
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
                refused_connections.make_room().await;
            }
            let task =
                connections.spawn(self.clone().serve_socket(socket, client, admission, handshake_marker));
            if !is_admitted {
                refused_connections.0.push_back((Instant::now(), task));
            } else if self.api.tls.is_some() {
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
        let Some(mut tls) = self.api.tls.clone() else {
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
            .max_concurrent_streams(MAX_CONCURRENT_STREAMS);
        let connection = Arc::new(Connection {
            client,
            role,
            refusal,
            activity: Mutex::default(),
            large_frames: Mutex::default(),
            read_allowance_bytes: AtomicUsize::default(),
            unread_body_count: AtomicUsize::default(),
        });
        let service = service_fn(|request: Request<Incoming>| {
            // The first request reveals the protocol, and HTTP/1 has no window.
            if request.version() != Version::HTTP_2 {
                lock(&large_window).take();
            }
            self.handle_request(&connection, request).map(Ok::<_, Infallible>)
        });
        let stream = TokioIo::new(MeteredStream::new(stream, connection.clone()));
        let mut serving = pin!(builder.serve_connection(stream, service));
        let serving = poll_fn(|context| {
            connection.read_allowance_bytes.store(READ_BYTES_PER_POLL, Relaxed);
            serving.as_mut().poll(context)
        });
        tokio::select! {
            result = serving => if let Err(error) = result {
                tracing::debug!(%error, "API connection failed");
            },
            () = connection.wait_until_stalled(request_timeout, idle_timeout) => {}
            () = connection.wait_for_blocking_response(request_timeout) => {}
        }
    }

    /// Admits or refuses the request before it returns, so that a refused request holds only its response.
    fn handle_request(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response<ResponseBody>> + use<> {
        let (head, body) = request.into_parts();
        let content_type = head.headers.get(CONTENT_TYPE);
        let is_grpc = content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"));
        let (client, role) = (connection.client.clone(), connection.role);
        let admission = (connection.refusal.clone().map_or(Ok(()), Err))
            .and_then(|()| self.check_group_header(&head.headers))
            .and_then(|()| self.api.check_browser_request(&head))
            .and_then(|()| match is_grpc {
                // HTTP/1 reveals a closed connection only at a write, which a streaming call may never make.
                true if head.version != Version::HTTP_2 => Err(ApiError::invalid("gRPC needs HTTP/2")),
                true => self.api.check_access(role, grpc::get_required_role(head.uri.path())),
                false => Ok(()),
            })
            .and_then(|()| {
                let (copy, copied_bytes) = copy_head(&head);
                let buffer_bytes = grpc::get_library_buffer_bytes(head.uri.path());
                Ok((
                    copy,
                    client
                        .in_flight_bytes
                        .try_charge(REQUEST_OVERHEAD_BYTES + copied_bytes + buffer_bytes)?,
                ))
            });
        let timeout = Duration::from_millis(self.api.config.request_timeout_ms);
        let (head, charge) = match admission {
            Ok(admitted) => admitted,
            Err(error) => {
                let response = match is_grpc {
                    true => tonic::Status::from(error).into_http(),
                    false => json::refuse_request(&self.api, &head, error),
                };
                let request = ActiveRequest::start_request(connection.clone(), None, false);
                let response = response.map(|body| ResponseBody::new(body, request));
                if head.version == Version::HTTP_2 {
                    return Either::Left(ready(response));
                }
                return Either::Right(
                    async move {
                        json::discard_body(&head, body).await;
                        response
                    }
                    .boxed(),
                );
            }
        };
        let is_bidirectional = is_grpc && grpc::is_bidirectional(head.uri.path());
        let active_request = ActiveRequest::start_request(connection.clone(), Some(charge), is_bidirectional);
        let (server, request) =
            (self.clone(), Request::from_parts(head, RequestBody::new(body, &client, timeout)));
        let handle_request = async move {
            let response = match is_grpc {
                true => server.grpc.handle_request(client, request).await,
                false => json::handle_request(&server.api, &client, role, request).await,
            };
            response.map(|body| ResponseBody::new(body, active_request))
        };
        Either::Right(handle_request.boxed())
    }

    fn check_group_header(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let Some(value) = headers.get(GROUP_ID_HEADER) else { return Ok(()) };
        let expected: Digest =
            json::parse_value(GROUP_ID_HEADER, &String::from_utf8_lossy(value.as_bytes()))?;
        let actual = self.api.group_id;
        if expected != actual {
            let message =
                format!("the request is for group {expected}, but this replica serves group {actual}");
            return Err(ApiError::new(ErrorCode::GroupMismatch, message));
        }
        Ok(())
    }
}
