//! The gRPC services: Stockade, health and reflection.
//!
//! Invariant: a subscription reads only while the HTTP library polls it, so a client that stops reading stops
//! its own stream and nothing queues for it.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use hyper::body::Frame;
use prost::Message as _;
use stockade_client::proto::{
    self, ErrorCode, MessageState,
    stockade_server::{SERVICE_NAME, Stockade, StockadeServer},
};
use stockade_types::{Digest, encode};
use tonic::{Code, Request, Response, Status, Streaming, body::Body, codegen::Service};
use tonic_health::pb::health_server::HealthServer;
use tower::{ServiceExt, util::BoxCloneSyncService};

use super::{
    Api,
    access::ClientRole,
    body::{BodyMeter, MessageReader, RequestBody},
    error::ApiError,
    grpc_health::HealthService,
    history::{Evidence, History, Section, choose_page_bytes},
    json::encode_json,
    page_buffer::PageBuffer,
    queries::Lookup,
    quota::{Charge, ClientQuota},
    result_stream::ResultStream,
    submit::SavedMessage,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Pause of a subscription whose client has too many unsent bytes.
const SUBSCRIPTION_RETRY_DELAY: Duration = Duration::from_millis(20);
/// Reflection and health requests hold only a name, which a response or its trailers may quote.
const MAX_NAME_REQUEST_BYTES: usize = 1 << 10;
/// Bounds the descriptors that the gRPC library queues and encodes for one reflection stream.
const REFLECTION_BUFFER_BYTES: usize = 256 << 10;
const SUBMIT_STREAM_PATH: &str = "/stockade.v1.Stockade/SubmitStream";

/// The body of a submission stream, which bypasses the gRPC library as a request extension.
type StreamInput = Arc<Mutex<MessageReader>>;
/// The pages of a subscription, which bypass the gRPC library as a response extension, because its encoder would
/// keep the buffer of the largest page for the life of the stream.
type StreamOutput = Arc<Mutex<PageStream>>;
type PageStream = stream::BoxStream<'static, Result<Bytes, Status>>;
type BoxedService =
    BoxCloneSyncService<hyper::Request<Body>, hyper::Response<Body>, std::convert::Infallible>;
type GrpcResult<T> = Result<Response<T>, Status>;

pub(super) struct GrpcRouter {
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
pub(super) fn get_required_role(path: &str) -> ClientRole {
    match path.strip_prefix("/stockade.v1.Stockade/") {
        None
        | Some("GetStatus" | "GetBlock" | "GetBlockRange" | "GetEpochs" | "GetEvidence" | "GetProposals") => {
            ClientRole::Monitor
        }
        Some("Read" | "Subscribe" | "ReadIds" | "Lookup" | "GetResult" | "Query") => ClientRole::Read,
        Some(_) => ClientRole::Write,
    }
}

pub(super) fn is_bidirectional(path: &str) -> bool {
    path == SUBMIT_STREAM_PATH || path.starts_with("/grpc.reflection.")
}

/// Returns what to charge for the buffers of a call that no body accounts for.
pub(super) fn get_library_buffer_bytes(path: &str) -> usize {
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
                StockadeServer::new(GrpcService(api.clone()))
                    .max_decoding_message_size(proto::MAX_REQUEST_BYTES),
            ),
            box_service(
                HealthServer::new(HealthService(api)).max_decoding_message_size(MAX_NAME_REQUEST_BYTES),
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
        Self { services }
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
        let request = hyper::Request::from_parts(head, body);
        let Ok(mut response) = service.clone().oneshot(request).await;
        let output = response.extensions_mut().remove::<StreamOutput>().and_then(Arc::into_inner);
        if let Some(pages) = output.and_then(|output| output.into_inner().ok()) {
            *response.body_mut() = Body::new(http_body_util::StreamBody::new(pages.map(create_page_frame)));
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

#[derive(Clone)]
pub(super) struct Caller {
    client: Arc<ClientQuota>,
    meter: BodyMeter,
}

/// The request stays charged until the caller is dropped.
pub(super) fn split_request<T>(request: Request<T>) -> (Caller, T) {
    let (_, mut extensions, message) = request.into_parts();
    (extensions.remove().expect("the router inserts the caller"), message)
}

struct GrpcService(Arc<Api>);

impl GrpcService {
    async fn read_block_response(
        &self,
        caller: &Caller,
        height: u64,
        descendant_count: u32,
    ) -> GrpcResult<proto::BlockResponse> {
        let (header, proof) = self.0.read_block(&caller.client, height, descendant_count).await?;
        let header = match header {
            Err(_) if descendant_count > 0 => Vec::new(),
            header => encode(&header?),
        };
        Ok(Response::new(proto::BlockResponse { header: header.into(), block_proof: encode(&proof).into() }))
    }
}

#[tonic::async_trait]
impl Stockade for GrpcService {
    type SubmitStreamStream = ResultStream;
    type SubscribeStream = stream::BoxStream<'static, Result<proto::Page, Status>>;

    async fn submit(&self, request: Request<proto::Submission>) -> GrpcResult<proto::SubmitResponse> {
        let (caller, proto::Submission { payload, nonce, expires_at_ms, .. }) = split_request(request);
        caller.meter.release_received();
        // The copy lets the request's buffer be freed while the call waits.
        let nonce = nonce.map(Vec::from);
        let SavedMessage { receipt, nonce, expires_at_ms } =
            self.0.save_message(&caller.client, payload, nonce.as_deref(), expires_at_ms).await?;
        Ok(Response::new(proto::SubmitResponse {
            message_id: proto::encode_digests(&[receipt.inclusion.message_id]),
            index: receipt.inclusion.index,
            height: receipt.proof.summaries[0].height,
            receipt: encode(&receipt).into(),
            nonce: nonce.into(),
            expires_at_ms,
        }))
    }

    async fn submit_stream(
        &self,
        mut request: Request<Streaming<proto::SubmissionBatch>>,
    ) -> GrpcResult<ResultStream> {
        let input = request.extensions_mut().remove::<StreamInput>().and_then(Arc::into_inner);
        let reader =
            input.and_then(|input| input.into_inner().ok()).expect("the router inserts the only reference");
        Ok(Response::new(ResultStream::new(self.0.clone(), split_request(request).0.client, reader)))
    }

    async fn read(&self, request: Request<proto::ReadRequest>) -> GrpcResult<proto::Page> {
        let (caller, request) = split_request(request);
        let read = move |history: &History, evidence: Evidence, max_bytes| {
            let page = read_page(history, request, max_bytes)?;
            if page.sections.is_empty() {
                history.check_end_of_log(request.from_index, evidence)?;
            }
            Ok(page)
        };
        let page = self.0.read_fitting_page(&caller.client, read, proto::Page::encoded_len).await?;
        Ok(Response::new(page))
    }

    async fn subscribe(&self, request: Request<proto::ReadRequest>) -> GrpcResult<Self::SubscribeStream> {
        let (Caller { client, .. }, request) = split_request(request);
        let charge = client.subscriptions.try_charge(1)?;
        let pages = stream::try_unfold(
            (self.0.clone(), client, request, None, charge),
            async |(api, client, mut request, buffer, charge)| {
                let mut buffer = match buffer {
                    Some(buffer) => buffer,
                    None => {
                        let (page, page_charge) = wait_for_page(&api, &client, request).await?;
                        let buffer = PageBuffer::new(client.clone(), &page, page_charge);
                        request.from_index += u64::from(buffer.request.limit);
                        buffer
                    }
                };
                loop {
                    if let Some(chunk) = buffer.take_chunk() {
                        let buffer = Some(buffer).filter(|buffer| !buffer.is_empty());
                        return Ok(Some((chunk, (api, client, request, buffer, charge))));
                    }
                    let (page, page_charge) =
                        load_page(&api, &client, buffer.request, |_| usize::MAX).await?;
                    buffer.reload_page(&page, page_charge)?;
                }
            },
        );
        let mut response = Response::new(stream::empty().boxed());
        response.extensions_mut().insert(StreamOutput::new(Mutex::new(pages.boxed())));
        Ok(response)
    }

    async fn read_ids(&self, request: Request<proto::ReadRequest>) -> GrpcResult<proto::IdPage> {
        let (caller, request) = split_request(request);
        let read = move |history: &History, evidence: Evidence| {
            let ids = history.read_ids(request.from_index, request.limit as usize)?;
            if ids.is_empty() { evidence.map(|()| ids) } else { Ok(ids) }
        };
        let ids = self.0.read_large(&caller.client, read).await?;
        Ok(Response::new(proto::IdPage { message_ids: proto::encode_digests(&ids) }))
    }

    async fn lookup(&self, request: Request<proto::LookupRequest>) -> GrpcResult<proto::LookupResponse> {
        let (caller, request) = split_request(request);
        let message_id = request.message_id[..].try_into().map(Digest).map_err(|_| {
            ApiError::invalid(format!("message_id has {} bytes, but must have 32", request.message_id.len()))
        })?;
        let from_state =
            |state: MessageState| proto::LookupResponse { state: state.into(), ..Default::default() };
        Ok(Response::new(
            match self.0.lookup_message(&caller.client, message_id, request.expires_at_ms).await? {
                Lookup::Saved(receipt) => proto::LookupResponse {
                    state: MessageState::Saved.into(),
                    index: receipt.inclusion.index,
                    height: receipt.proof.summaries[0].height,
                    receipt: encode(&receipt).into(),
                },
                Lookup::Pending => from_state(MessageState::Pending),
                Lookup::Unknown => from_state(MessageState::Unknown),
                Lookup::Expired => from_state(MessageState::Expired),
            },
        ))
    }

    async fn get_status(&self, request: Request<proto::StatusRequest>) -> GrpcResult<proto::StatusResponse> {
        split_request(request).0.client.unsent_bytes.check_room(0, 100)?;
        let document = self.0.build_status();
        let status = &document.status;
        Ok(Response::new(proto::StatusResponse {
            replica: status.replica.to_index() as u32,
            group_id: proto::encode_digests(&[document.group_id]),
            epoch: status.epoch,
            view: status.view,
            leader: status.leader.to_index() as u32,
            height: status.height,
            message_count: status.message_count,
            is_ready: status.is_ready,
            json: encode_json(&document),
        }))
    }

    async fn get_block(&self, request: Request<proto::BlockRequest>) -> GrpcResult<proto::BlockResponse> {
        let (caller, request) = split_request(request);
        self.read_block_response(&caller, request.height, 0).await
    }

    async fn get_block_range(
        &self,
        request: Request<proto::BlockRangeRequest>,
    ) -> GrpcResult<proto::BlockResponse> {
        let (caller, request) = split_request(request);
        self.read_block_response(&caller, request.height, request.descendant_count).await
    }

    async fn get_epochs(&self, request: Request<proto::EpochsRequest>) -> GrpcResult<proto::EpochsResponse> {
        let (caller, request) = split_request(request);
        if request.is_confirmation_required {
            self.0.wait_for_epoch_if_started(request.from_epoch).await?;
        }
        caller.client.unsent_bytes.check_room(0, 100)?;
        let proofs =
            self.0.list_epoch_proofs(request.from_epoch).into_iter().map(|(_, encoding)| encoding).collect();
        let epochs = &self.0.node.get_snapshot().epochs;
        let (genesis, newest_epoch) =
            (encode(&epochs.get_genesis().epoch).into(), epochs.get_newest().epoch.number);
        let signing_id = proto::encode_digests(&[epochs.get_newest().signing_id]);
        Ok(Response::new(proto::EpochsResponse { genesis, proofs, newest_epoch, signing_id }))
    }

    async fn get_evidence(
        &self,
        request: Request<proto::EvidenceRequest>,
    ) -> GrpcResult<proto::EvidenceResponse> {
        let (caller, _) = split_request(request);
        Ok(Response::new(proto::EvidenceResponse { json: self.0.encode_evidence(&caller.client).await? }))
    }

    async fn get_proposals(
        &self,
        request: Request<proto::ProposalsRequest>,
    ) -> GrpcResult<proto::ProposalsResponse> {
        split_request(request).0.client.unsent_bytes.check_room(0, 100)?;
        Ok(Response::new(proto::ProposalsResponse { json: encode_json(&self.0.build_proposals()) }))
    }

    async fn get_result(&self, request: Request<proto::ResultRequest>) -> GrpcResult<proto::ResultResponse> {
        let (caller, request) = split_request(request);
        let answer = self.0.wait_for_result(&caller.client, request.index).await?;
        let membership = self.0.node.get_snapshot().epochs.get_newest().clone();
        Ok(Response::new(proto::ResultResponse {
            height: answer.height,
            result: answer.result,
            newest_epoch: membership.epoch.number,
            signing_id: proto::encode_digests(&[membership.signing_id]),
        }))
    }

    async fn query(&self, request: Request<proto::QueryRequest>) -> GrpcResult<proto::QueryResponse> {
        let (caller, request) = split_request(request);
        let answer = self.0.query_service(&caller.client, request.query, request.min_height).await?;
        Ok(Response::new(proto::QueryResponse { height: answer.height, result: answer.result }))
    }

    async fn submit_record(
        &self,
        request: Request<proto::RecordRequest>,
    ) -> GrpcResult<proto::RecordResponse> {
        let (caller, request) = split_request(request);
        self.0.submit_record(&caller.client, request.record).await?;
        Ok(Response::new(proto::RecordResponse {}))
    }
}

fn read_page(
    history: &History,
    request: proto::ReadRequest,
    max_bytes: usize,
) -> Result<proto::Page, ApiError> {
    let page = history.read_page(request.from_index, request.limit as usize, max_bytes)?;
    let sections = page.sections.into_iter().map(|Section { block, first_leaf_index, messages }| {
        let leaf_indexes = first_leaf_index as u32..(first_leaf_index + messages.len()) as u32;
        let is_whole_block = messages.len() == block.messages.len();
        let siblings =
            if is_whole_block { Vec::new() } else { history.get_tree(&block).get_multiproof(leaf_indexes) };
        let messages = messages.iter().map(|message| proto::StoredMessage {
            payload: message.get_payload(),
            nonce: message.get_encoding().slice_ref(message.get_nonce()),
            expires_at_ms: message.get_expiry_ms(),
        });
        proto::PageSection {
            height: block.summary.height,
            messages: messages.collect(),
            siblings: proto::encode_digests(&siblings),
        }
    });
    let block_proof = page.proof.map(|proof| encode(&proof).into()).unwrap_or_default();
    Ok(proto::Page { first_index: request.from_index, sections: sections.collect(), block_proof })
}

/// Returns the next messages, or an empty page after `HEARTBEAT_INTERVAL` and a read barrier. A replica that cannot
/// pass a barrier sends nothing while it gets blocks, and otherwise ends the stream: silence looks like a slow link.
async fn wait_for_page(
    api: &Api,
    client: &Arc<ClientQuota>,
    request: proto::ReadRequest,
) -> Result<(proto::Page, Charge), ApiError> {
    let mut head = api.head.subscribe();
    let wait_for_heartbeat = async {
        loop {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            let result = api.wait_for_complete_log().await;
            if result.is_ok() || !api.node.get_snapshot().is_delivering() {
                return result;
            }
        }
    };
    tokio::select! {
        _ = head.wait_for(|head| head.message_count > request.from_index) => {}
        result = wait_for_heartbeat => result.map(drop)?,
    }
    load_page(api, client, request, choose_page_bytes).await
}

/// Waits until the page fits the client's limits, and charges it to `subscription_bytes`.
async fn load_page(
    api: &Api,
    client: &Arc<ClientQuota>,
    request: proto::ReadRequest,
    choose_max_bytes: fn(&ClientQuota) -> usize,
) -> Result<(proto::Page, Charge), ApiError> {
    let mut retry_delay = SUBSCRIPTION_RETRY_DELAY;
    let (budget, mut required_bytes) = (&client.subscription_bytes, 0);
    loop {
        while budget.check_room(required_bytes, 100).is_err() {
            tokio::time::sleep(SUBSCRIPTION_RETRY_DELAY).await;
        }
        let max_bytes = choose_max_bytes(client);
        match api.read_large(client, move |history, _| read_page(history, request, max_bytes)).await {
            Err(error) if error.code == ErrorCode::Busy => tokio::time::sleep(SUBSCRIPTION_RETRY_DELAY).await,
            Ok(page) if client.unsent_bytes.check_shared_room(page.encoded_len()).is_err() => {
                drop(page);
                // Each of these attempts reads the page again.
                retry_delay = (2 * retry_delay).min(HEARTBEAT_INTERVAL);
                tokio::time::sleep(retry_delay).await;
            }
            result => {
                let page = result?;
                required_bytes = page.encoded_len().min(budget.get_limit());
                if let Ok(charge) = budget.try_charge(required_bytes) {
                    return Ok((page, charge));
                }
            }
        }
    }
}
