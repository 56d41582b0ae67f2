//! Accepts connections, and passes each request to the gRPC or the JSON handler.
//!
//! Invariant: a connection counts against its address from the moment it is accepted, and every state in which
//! it waits for the client has a timeout.
//! Memory: [`CONNECTION_BYTES`] per connection and [`LARGE_WINDOW_POOL_BYTES`], besides what is charged to the client.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex},
    time::Duration,
};

use hyper::{HeaderMap, Request, Response, body::Incoming, header::CONTENT_TYPE, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use stockade_client::proto::{ErrorCode, GROUP_ID_HEADER};
use stockade_types::Digest;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Api,
    access::ClientRole,
    body::{ActiveRequest, RequestBody, ResponseBody},
    error::ApiError,
    grpc::{self, GrpcRouter},
    json, lock,
    quota::{Budget, ClientKey, ClientQuota},
};

/// The HTTP/2 receive window of a connection, which only a client that stops reading results can fill.
const RECEIVE_WINDOW_BYTES: u32 = 64 << 10;
/// The window of up to [`MAX_LARGE_WINDOWS`] HTTP/2 connections. A connection uploads one window per round trip.
const LARGE_WINDOW_BYTES: u32 = 1 << 20;
pub(super) const MAX_LARGE_WINDOWS: usize = 16;
pub(super) const CLIENT_MAX_LARGE_WINDOWS: usize = 8;
pub(super) const LARGE_WINDOW_POOL_BYTES: usize = MAX_LARGE_WINDOWS * LARGE_WINDOW_BYTES as usize;
/// Bounds HTTP/1 headers and the read buffer, and each HTTP/2 frame.
const BUFFER_BYTES: u32 = 16 << 10;
pub(super) const CONNECTION_BYTES: usize = (RECEIVE_WINDOW_BYTES + 2 * BUFFER_BYTES) as usize;
const MAX_CONCURRENT_STREAMS: u32 = 1024;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Connections beyond a limit that are kept briefly to get a busy reply. Further ones are closed at once.
pub(crate) const MAX_REFUSED_CONNECTIONS: usize = 64;
const REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_secs(1);
/// Pause after a failed `accept`, which usually means that file descriptors have run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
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
}

impl Connection {
    pub fn update_activity(&self, update: impl FnOnce(&mut Activity)) {
        let mut activity = lock(&self.activity);
        update(&mut activity);
        activity.changed_at = Some(Instant::now());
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

pub(super) struct Server {
    pub api: Arc<Api>,
    pub grpc: GrpcRouter,
}

impl Server {
    pub async fn accept_connections(self: Arc<Self>, listener: TcpListener) -> Infallible {
        let refused_connections = Budget::new("refused_connections", MAX_REFUSED_CONNECTIONS, None);
        // Dropping the set closes every connection.
        let mut connections = tokio::task::JoinSet::new();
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
            let admission = (client.connections.try_charge(1))
                .and_then(|charge| Ok(vec![charge, self.api.quotas.connections.try_charge(1)?]));
            let (charges, refusal) = match admission {
                Ok(charges) => (charges, None),
                Err(error) => match refused_connections.try_charge(1) {
                    Ok(charge) => (vec![charge], Some(error)),
                    Err(_) => continue,
                },
            };
            let server = self.clone();
            connections.spawn(async move {
                server.serve_socket(socket, client, refusal).await;
                drop(charges);
            });
        }
    }

    async fn serve_socket(
        self: Arc<Self>,
        socket: TcpStream,
        address_client: Arc<ClientQuota>,
        refusal: Option<ApiError>,
    ) {
        // This fails only for a socket that is already closed.
        let _ = socket.set_nodelay(true);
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
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        let Some(role) = context.find_role(&chain) else { return };
        let key =
            chain.first().map(|der| ClientKey::Certificate(Digest::of_parts("stockade/client", [&der[..]])));
        let client = key.map_or_else(|| address_client.clone(), |key| self.api.quotas.get_client(key));
        let wait_for_role_change = async {
            while tls.changed().await.is_ok() && tls.borrow_and_update().find_role(&chain) == Some(role) {}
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
        builder.http1().max_buf_size(BUFFER_BYTES as usize).keep_alive(refusal.is_none()).writev(true);
        (builder.http2().timer(TokioTimer::new()))
            .keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .initial_connection_window_size(window_bytes)
            .initial_stream_window_size(window_bytes)
            .max_frame_size(BUFFER_BYTES)
            .max_concurrent_streams(MAX_CONCURRENT_STREAMS);
        let connection = Arc::new(Connection { client, role, refusal, activity: Mutex::default() });
        let service = service_fn(|request: Request<Incoming>| {
            // The first request reveals the protocol, and HTTP/1 has no window.
            if request.version() != hyper::Version::HTTP_2 {
                lock(&large_window).take();
            }
            self.clone().handle_request(connection.clone(), request)
        });
        tokio::select! {
            result = builder.serve_connection(TokioIo::new(stream), service) => if let Err(error) = result {
                tracing::debug!(%error, "API connection failed");
            },
            () = connection.wait_until_stalled(request_timeout, idle_timeout) => {}
        }
    }

    async fn handle_request(
        self: Arc<Self>,
        connection: Arc<Connection>,
        request: Request<Incoming>,
    ) -> Result<Response<ResponseBody>, Infallible> {
        let (client, role) = (connection.client.clone(), connection.role);
        let refusal = connection.refusal.clone();
        let (active_request, admission) = ActiveRequest::start_request(connection);
        let admission =
            refusal.map_or(admission, Err).and_then(|()| self.check_group_header(request.headers()));
        let timeout = Duration::from_millis(self.api.config.request_timeout_ms);
        let request = request.map(|body| RequestBody::new(body, &client, timeout));
        let content_type = request.headers().get(CONTENT_TYPE);
        let response = if content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
        {
            match admission.and_then(|()| role.check_role(grpc::get_required_role(request.uri().path()))) {
                Ok(()) => self.grpc.handle_request(client, request).await,
                Err(error) => tonic::Status::from(error).into_http(),
            }
        } else {
            json::handle_request(&self.api, &client, role, request, admission).await
        };
        Ok(response.map(|body| ResponseBody::new(body, active_request)))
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
