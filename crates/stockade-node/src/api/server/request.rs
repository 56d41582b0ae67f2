//! Admits each request, and passes it to the gRPC or the JSON handler.
//!
//! Invariant: a request is charged to its client before its handler starts.

use std::{
    future::ready,
    net::{IpAddr, SocketAddr},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::{FutureExt, future::Either};
use hyper::{
    HeaderMap, Request, Response, Version,
    body::Incoming,
    header::{CONTENT_TYPE, HeaderName, HeaderValue},
    http::request::Parts,
};
use stockade_proto::{ErrorCode, GROUP_ID_HEADER, HEARTBEAT_HEADER, NONCE_HEADER, SIGNER_HEADER};
use stockade_types::Digest;
use tokio::runtime::Handle;
use tonic::body::Body;

use super::{browser::check_browser_request, subscriber_threads::StreamExecutor};
use crate::{
    api::{
        grpc::{self, GrpcRouter},
        json,
        limits::{ActiveRequest, ApiError, ClientQuota, ClientRole, Connection, RequestBody, ResponseBody},
        operations::{Api, parse_value},
    },
    mutex::lock,
};

/// Returns the part of a request head that handlers read, and its size. The original can pin many read buffers.
fn copy_head(head: &Parts) -> (Parts, usize) {
    let (mut copy, ()) = Request::new(()).into_parts();
    let target = head.uri.path_and_query().map_or("/", |target| target.as_str());
    copy.method = head.method.clone();
    copy.version = head.version;
    copy.uri = target.parse().unwrap_or_default();
    let mut size_bytes = target.len() + head.method.as_str().len();
    for name in ["expect", "grpc-encoding", HEARTBEAT_HEADER, NONCE_HEADER, SIGNER_HEADER]
        .map(HeaderName::from_static)
    {
        if let Some(value) =
            head.headers.get(&name).and_then(|value| HeaderValue::from_bytes(value.as_bytes()).ok())
        {
            size_bytes += value.len();
            copy.headers.insert(name, value);
        }
    }
    (copy, size_bytes)
}

/// Returns the address that the proxy has appended, with or without brackets or a port. A client can write the earlier ones.
fn find_forwarded_address(headers: &HeaderMap) -> Option<IpAddr> {
    let value = headers.get_all("x-forwarded-for").iter().next_back()?;
    let entry = str::from_utf8(value.as_bytes().rsplit(|&byte| byte == b',').next()?).ok()?.trim();
    entry
        .parse::<SocketAddr>()
        .map(|address| address.ip())
        .or_else(|_| entry.trim_matches(['[', ']']).parse())
        .ok()
}

fn is_write(head: &Parts, is_grpc: bool) -> bool {
    let role =
        if is_grpc { Some(grpc::get_required_role(head.uri.path())) } else { json::find_required_role(head) };
    role == Some(ClientRole::Write)
}

pub struct Router {
    api: Arc<Api>,
    grpc: GrpcRouter,
    api_runtime: Handle,
    pub subscriber_runtime: Handle,
}

impl Router {
    pub fn new(api: Arc<Api>, subscriber_runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            grpc: GrpcRouter::new(api.clone()),
            api,
            api_runtime: Handle::current(),
            subscriber_runtime,
        })
    }

    pub fn create_executor(&self, connection: Arc<Connection>) -> StreamExecutor {
        let (api_runtime, subscriber_runtime) = (self.api_runtime.clone(), self.subscriber_runtime.clone());
        StreamExecutor { connection, api_runtime, subscriber_runtime }
    }

    /// Admits or refuses the request before it returns, so that a refused request holds only its response.
    pub fn handle_request(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response<ResponseBody>> + use<> {
        let (head, body) = request.into_parts();
        let content_type = head.headers.get(CONTENT_TYPE);
        let is_grpc = content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"));
        let is_monitoring =
            if is_grpc { grpc::is_monitoring(head.uri.path()) } else { json::is_monitoring(&head) };
        let client = self.find_client(connection, &head, is_monitoring);
        let mut active_request = ActiveRequest::start_request(connection.clone(), client.clone());
        let stream_refusal = lock(&connection.stream_refusal).clone();
        // A connection beyond a limit still serves monitoring.
        let connection_refusal =
            connection.refusal.get().filter(|refusal| !is_monitoring || refusal.code != ErrorCode::Busy);
        let role = connection.role;
        let admission = (stream_refusal.as_ref().or(connection_refusal).cloned().map_or(Ok(()), Err))
            .and_then(|()| self.check_request(&head, role, is_grpc))
            .and_then(|()| {
                let ((copy, copied_bytes), path) = (copy_head(&head), head.uri.path());
                let buffer_bytes = copied_bytes + grpc::get_library_buffer_bytes(path);
                active_request.admit_request(buffer_bytes, is_grpc && grpc::is_bidirectional(path))?;
                let is_write = is_write(&head, is_grpc);
                active_request.is_read = !is_monitoring && !is_write;
                connection.has_submitted.fetch_or(is_write, Relaxed);
                connection.has_subscribed.fetch_or(is_grpc && grpc::is_subscription(path), Relaxed);
                Ok(copy)
            });
        let timeout = Duration::from_millis(self.api.config.request_timeout_ms);
        let head = match admission {
            Ok(copy) => copy,
            Err(error) => {
                let response = match is_grpc {
                    true => tonic::Status::from(error).into_http(),
                    false => {
                        let is_denied = connection
                            .refusal
                            .get()
                            .is_some_and(|refusal| refusal.code == ErrorCode::Forbidden);
                        json::refuse_request(&self.api, &head, error, is_denied)
                    }
                };
                // A body could wait for a window update, which is not read while this stream takes the last entry.
                let response =
                    response.map(|body| if stream_refusal.is_some() { Body::empty() } else { body });
                let response = ResponseBody::wrap_response(response, active_request);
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
        let body = RequestBody::new(body, &mut active_request, is_write(&head, is_grpc), timeout);
        let (router, control, request) =
            (self.clone(), body.control.clone(), Request::from_parts(head, body));
        let handle_request = async move {
            let call_handler = async {
                match is_grpc {
                    true => router.grpc.handle_request(client, request).await,
                    false => json::handle_request(&router.api, &client, role, request).await,
                }
            };
            let response = tokio::select! {
                biased;
                response = call_handler => response,
                error = std::future::poll_fn(|context| control.poll_eviction(context)) => match is_grpc {
                    true => tonic::Status::from(error).into_http(),
                    false => json::create_error_response(&error),
                },
            };
            ResponseBody::wrap_response(response, active_request)
        };
        Either::Right(handle_request.boxed())
    }

    /// A request without a valid forwarded address is the proxy's own.
    fn find_client(&self, connection: &Connection, head: &Parts, is_monitoring: bool) -> Arc<ClientQuota> {
        let forwarded_address = connection.is_proxy.then(|| find_forwarded_address(&head.headers)).flatten();
        let client = forwarded_address
            .map_or_else(|| connection.client.clone(), |address| self.api.quotas.get_address_client(address));
        if is_monitoring { self.api.quotas.get_monitoring_client(&client.identity) } else { client }
    }

    fn check_request(&self, head: &Parts, role: ClientRole, is_grpc: bool) -> Result<(), ApiError> {
        self.check_group_header(&head.headers)?;
        check_browser_request(&self.api, head)?;
        if self.api.is_follower && is_write(head, is_grpc) {
            let message = "this is a follower, which serves only reads; submit to a member of the group file";
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        match is_grpc {
            // HTTP/1 reveals a closed connection only at a write, which a streaming call may never make.
            true if head.version != Version::HTTP_2 => Err(ApiError::invalid("gRPC needs HTTP/2")),
            true => role.check_role(grpc::get_required_role(head.uri.path())),
            false => Ok(()),
        }
    }

    fn check_group_header(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let Some(value) = headers.get(GROUP_ID_HEADER) else { return Ok(()) };
        let expected: Digest = parse_value(GROUP_ID_HEADER, &String::from_utf8_lossy(value.as_bytes()))?;
        let actual = self.api.group_id;
        if expected != actual {
            let message =
                format!("the request is for group {expected}, but this replica serves group {actual}");
            return Err(ApiError::new(ErrorCode::GroupMismatch, message));
        }
        Ok(())
    }
}
