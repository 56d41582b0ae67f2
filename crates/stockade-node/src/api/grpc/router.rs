//! Passes each gRPC request to its service.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::StreamExt;
use hyper::body::Frame;
use stockade_proto::{
    self as proto, AnswerSigner, ErrorCode,
    replication_server::{self, ReplicationServer},
    stockade_server::{SERVICE_NAME, StockadeServer},
};
use tonic::{Code, Status, body::Body, codegen::Service};
use tonic_health::pb::health_server::HealthServer;
use tower::{ServiceExt, util::BoxCloneSyncService};

use super::{
    caller::{Caller, StreamInput, StreamOutput},
    health::HealthService,
    replication::ReplicationService,
    service::GrpcService,
};
use crate::api::{
    limits::{ApiError, ClientQuota, ClientRole, MessageReader, RequestBody},
    operations::Api,
};

/// Reflection and health requests hold only a name, which a response or its trailers may quote. A follower's are as small.
const MAX_NAME_REQUEST_BYTES: usize = 1 << 10;
/// Bounds the descriptors that the gRPC library queues and encodes for one reflection stream.
const REFLECTION_BUFFER_BYTES: usize = 256 << 10;
const SUBMIT_STREAM_PATH: &str = "/stockade.v1.Stockade/SubmitStream";

type BoxedService =
    BoxCloneSyncService<hyper::Request<Body>, hyper::Response<Body>, std::convert::Infallible>;

pub struct GrpcRouter {
    api: Arc<Api>,
    services: Vec<(&'static str, BoxedService)>,
}

fn box_service<S>(service: S) -> (&'static str, BoxedService)
where
    S: Service<hyper::Request<Body>, Response = hyper::Response<Body>, Error = std::convert::Infallible>,
    S: tonic::server::NamedService + Clone + Send + Sync + 'static,
    S::Future: Send,
{
    (S::NAME, BoxedService::new(service))
}

/// A method that is not listed needs the highest role.
pub fn get_required_role(path: &str) -> ClientRole {
    match path.strip_prefix("/stockade.v1.Stockade/") {
        None if path.split('/').nth(1) == Some(replication_server::SERVICE_NAME) => ClientRole::Read,
        None
        | Some(
            "GetStatus" | "GetBlock" | "GetBlockRange" | "GetPinnedDigests" | "GetEpochs" | "GetEvidence"
            | "GetProposals",
        ) => ClientRole::Monitor,
        Some("Read" | "Subscribe" | "ReadIds" | "Lookup" | "GetResult" | "GetResults" | "Query") => {
            ClientRole::Read
        }
        Some(_) => ClientRole::Write,
    }
}

pub fn is_monitoring(path: &str) -> bool {
    matches!(path, "/stockade.v1.Stockade/GetStatus" | "/grpc.health.v1.Health/Check")
}

pub fn is_subscription(path: &str) -> bool {
    matches!(path, "/stockade.v1.Stockade/Subscribe" | "/stockade.v1.Replication/SubscribeBlocks")
}

pub fn is_bidirectional(path: &str) -> bool {
    path == SUBMIT_STREAM_PATH || path.starts_with("/grpc.reflection.")
}

/// Returns what to charge for the buffers of a call that no body accounts for.
pub fn get_library_buffer_bytes(path: &str) -> usize {
    if path.starts_with("/grpc.reflection.") { REFLECTION_BUFFER_BYTES } else { 0 }
}

impl GrpcRouter {
    pub fn new(api: Arc<Api>) -> Self {
        let configure_reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(proto::FILE_DESCRIPTOR_SET)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let services = vec![
            box_service(
                StockadeServer::new(GrpcService::new(api.clone()))
                    .max_decoding_message_size(proto::MAX_REQUEST_BYTES),
            ),
            box_service(
                ReplicationServer::new(ReplicationService(api.clone()))
                    .max_decoding_message_size(MAX_NAME_REQUEST_BYTES),
            ),
            box_service(
                HealthServer::new(HealthService(api.clone()))
                    .max_decoding_message_size(MAX_NAME_REQUEST_BYTES),
            ),
            box_service(
                configure_reflection()
                    .build_v1()
                    .expect("the compiled descriptors are valid")
                    .max_decoding_message_size(MAX_NAME_REQUEST_BYTES),
            ),
            box_service(
                configure_reflection()
                    .build_v1alpha()
                    .expect("the compiled descriptors are valid")
                    .max_decoding_message_size(MAX_NAME_REQUEST_BYTES),
            ),
        ];
        Self { api, services }
    }

    pub async fn handle_request(
        &self,
        client: Arc<ClientQuota>,
        mut request: hyper::Request<RequestBody>,
    ) -> hyper::Response<Body> {
        let uri = request.uri().clone();
        let create_unknown_method_response = || {
            let status =
                Status::from(ApiError::new(ErrorCode::NotFound, format!("no gRPC method {}", uri.path())));
            Status::with_metadata(Code::Unimplemented, status.message(), status.metadata().clone())
                .into_http()
        };
        let service_name = uri.path().split('/').nth(1);
        let Some((name, service)) = self.services.iter().find(|(name, _)| Some(*name) == service_name) else {
            return create_unknown_method_response();
        };
        let meter = request.body().meter.clone();
        request.extensions_mut().insert(Caller { client, meter });
        let (mut head, mut body) = request.into_parts();
        let body = if uri.path() == SUBMIT_STREAM_PATH {
            head.extensions.insert(StreamInput::new(Mutex::new(MessageReader::new(body))));
            Body::empty()
        } else {
            body.is_unary_grpc = true;
            Body::new(body)
        };
        let signer = AnswerSigner::from_headers(&head.headers, &self.api.keys, self.api.group_id);
        if let Some(signer) = signer.clone().filter(|_| uri.path() == SUBMIT_STREAM_PATH) {
            head.extensions.insert(signer);
        }
        let mut request = hyper::Request::from_parts(head, body);
        let transcript = signer.as_ref().and_then(|signer| signer.record_request(&mut request));
        let Ok(mut response) = service.clone().oneshot(request).await;
        let output = response.extensions_mut().remove::<StreamOutput>().and_then(Arc::into_inner);
        if let Some(pages) = output.and_then(|output| output.into_inner().ok()) {
            *response.body_mut() = Body::new(http_body_util::StreamBody::new(pages.map(create_page_frame)));
        } else if let Some((signer, transcript)) = signer.zip(transcript) {
            response = signer.sign_response(&transcript, response).await;
        }
        // Failures of the gRPC library itself lack an error code.
        let is_library_failure =
            *name == SERVICE_NAME && !response.headers().contains_key(proto::ERROR_CODE_HEADER);
        match is_library_failure.then(|| Status::from_header_map(response.headers())).flatten() {
            Some(status) if status.code() == Code::Unimplemented && status.message().is_empty() => {
                create_unknown_method_response()
            }
            Some(status) if status.code() != Code::Unimplemented => {
                Status::from(ApiError::from_decoder_status(&status)).into_http()
            }
            _ => response,
        }
    }
}

/// Returns a chunk of a page, or the trailers that end the stream.
fn create_page_frame(chunk: Result<Bytes, Status>) -> Result<Frame<Bytes>, Status> {
    match chunk {
        Ok(chunk) => Ok(Frame::data(chunk)),
        Err(status) => {
            let mut trailers = hyper::HeaderMap::new();
            status.add_header(&mut trailers).map(|()| Frame::trailers(trailers))
        }
    }
}
