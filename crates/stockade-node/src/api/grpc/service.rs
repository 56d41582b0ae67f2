//! The methods of the service `stockade.v1.Stockade`.

use std::sync::{Arc, Mutex};

use futures_util::{StreamExt, stream};
use prost::Message as _;
use stockade_proto::{self as proto, MessageState, stockade_server::Stockade};
use stockade_types::{Digest, HeightRanges, encode};
use tonic::{Request, Response, Status, Streaming};

use super::{
    caller::{Caller, StreamInput, StreamOutput, split_request},
    pages::{get_proof_need, read_page, stream_first_message, subscribe_to_pages},
    result_stream::ResultStream,
    results::encode_results,
    shared_pages::SharedPages,
};
use crate::api::{
    limits::ApiError,
    operations::{
        Api, BlockRange, Evidence, History, Lookup, ReadMode, ResultSource, SavedMessage, WindowedPage,
        encode_json,
    },
};
use crate::{node_status::get_unix_ms, service::ProofNeed};

type GrpcResult<T> = Result<Response<T>, Status>;

fn encode_ranges(ranges: &HeightRanges) -> Vec<proto::HeightRange> {
    ranges
        .iter_ranges()
        .map(|heights| proto::HeightRange { first: *heights.start(), last: *heights.end() })
        .collect()
}

pub struct GrpcService {
    api: Arc<Api>,
    shared_pages: Arc<SharedPages>,
}

impl GrpcService {
    pub fn new(api: Arc<Api>) -> Self {
        Self { shared_pages: Arc::new(SharedPages::new(&api.config)), api }
    }

    async fn read_block_response(
        &self,
        caller: &Caller,
        request: proto::BlockRangeRequest,
    ) -> GrpcResult<proto::BlockResponse> {
        let proto::BlockRangeRequest { height, descendant_count, allow_stale, allow_uncertified } = request;
        let (reads, mode) = (&self.api.reads, ReadMode::from_allow_stale(allow_stale));
        let range = if allow_uncertified {
            reads.read_block_or_summaries(&caller.client, mode, height, descendant_count).await?
        } else {
            BlockRange::Proven(reads.read_block(&caller.client, mode, height, descendant_count).await?.into())
        };
        let mut response = proto::BlockResponse::default();
        match range {
            BlockRange::Proven(block) => {
                let (header, proof) = *block;
                response.header = header.map(|header| encode(&header)).unwrap_or_default().into();
                response.block_proof = encode(&proof).into();
            }
            BlockRange::Uncertified(summaries) => response.summaries = encode(&summaries).into(),
        }
        Ok(Response::new(response))
    }
}

#[tonic::async_trait]
impl Stockade for GrpcService {
    type SubmitStreamStream = ResultStream;
    type SubscribeStream = stream::BoxStream<'static, Result<proto::Page, Status>>;

    async fn submit(&self, request: Request<proto::Submission>) -> GrpcResult<proto::SubmitResponse> {
        let (caller, proto::Submission { payload, nonce, expires_at_ms, wait_for_result, .. }) =
            split_request(request);
        if wait_for_result {
            self.api.service.check_service()?;
        }
        caller.meter.release_received();
        // The copy lets the request's buffer be freed while the call waits.
        let nonce = nonce.map(Vec::from);
        let SavedMessage { receipt, nonce, expires_at_ms, is_late } = self
            .api
            .submissions
            .save_message(&caller.client, payload, nonce.as_deref(), expires_at_ms)
            .await?;
        let mut response = proto::SubmitResponse {
            message_id: proto::encode_digests(&[receipt.inclusion.message_id]),
            index: receipt.inclusion.index,
            height: receipt.proof.summaries[0].height,
            receipt: encode(&receipt).into(),
            nonce: nonce.into(),
            expires_at_ms,
            is_late,
            ..Default::default()
        };
        if wait_for_result {
            match self.api.service.wait_for_result(&caller.client, ReadMode::Confirmed, response.index).await
            {
                Ok(answer) => {
                    let proof = answer.proof.map(|proof| encode(&proof)).unwrap_or_default();
                    (response.result, response.result_proof) = (answer.result, proof.into());
                }
                Err(ApiError { code, message, .. }) => {
                    response.result_error =
                        Some(proto::Refusal { code: code.into(), message, ..Default::default() });
                }
            }
        }
        Ok(Response::new(response))
    }

    async fn submit_stream(
        &self,
        mut request: Request<Streaming<proto::SubmissionBatch>>,
    ) -> GrpcResult<ResultStream> {
        let input = request.extensions_mut().remove::<StreamInput>().and_then(Arc::into_inner);
        let reader =
            input.and_then(|input| input.into_inner().ok()).expect("the router inserts the only reference");
        let heartbeat =
            request.metadata().get(proto::HEARTBEAT_HEADER).filter(|value| *value == "1").cloned();
        let signer = request.extensions_mut().remove();
        let (submissions, client) = (self.api.submissions.clone(), split_request(request).0.client);
        let mut response =
            Response::new(ResultStream::new(submissions, client, reader, heartbeat.is_some(), signer));
        if let Some(value) = heartbeat {
            response.metadata_mut().insert(proto::HEARTBEAT_HEADER, value);
        }
        Ok(response)
    }

    async fn read(&self, request: Request<proto::ReadRequest>) -> GrpcResult<proto::Page> {
        let (caller, request) = split_request(request);
        let mode = ReadMode::from_allow_stale(request.allow_stale);
        let read_with = |results: Option<ResultSource>| {
            let read = move |history: &History, evidence: Evidence, max_bytes| {
                let page = read_page(history, request, results.as_ref(), max_bytes)?;
                if page.sections.is_empty() {
                    history.check_end_of_log(request.from_index, evidence)?;
                }
                Ok(page)
            };
            self.api.reads.read_fitting_page(&caller.client, mode, read, proto::Page::encoded_len)
        };
        let (from_index, proof_need) = (request.from_index, get_proof_need(request));
        match self
            .api
            .service
            .read_with_results((&caller.client, mode), from_index, proof_need, read_with)
            .await
        {
            Err(error) if WindowedPage::is_needed(&error) => {
                let chunks =
                    stream_first_message(self.api.service.clone(), caller.client.clone(), request).await?;
                let mut response = Response::new(proto::Page::default());
                response.extensions_mut().insert(StreamOutput::new(Mutex::new(chunks)));
                Ok(response)
            }
            result => Ok(Response::new(result?)),
        }
    }

    async fn subscribe(&self, request: Request<proto::ReadRequest>) -> GrpcResult<Self::SubscribeStream> {
        let (Caller { client, .. }, request) = split_request(request);
        let pages = subscribe_to_pages(self.api.service.clone(), self.shared_pages.clone(), client, request)?;
        let mut response = Response::new(stream::empty().boxed());
        response.extensions_mut().insert(StreamOutput::new(Mutex::new(pages)));
        Ok(response)
    }

    async fn read_ids(&self, request: Request<proto::ReadRequest>) -> GrpcResult<proto::IdPage> {
        let (caller, request) = split_request(request);
        let mode = ReadMode::from_allow_stale(request.allow_stale);
        let read = move |history: &History, evidence: Evidence| {
            let ids = history.read_ids(request.from_index, request.limit as usize)?;
            if ids.is_empty() { evidence.map(|()| ids) } else { Ok(ids) }
        };
        let ids = self.api.reads.read_large(&caller.client, mode, read).await?;
        Ok(Response::new(proto::IdPage { message_ids: proto::encode_digests(&ids) }))
    }

    async fn lookup(&self, request: Request<proto::LookupRequest>) -> GrpcResult<proto::LookupResponse> {
        let (caller, request) = split_request(request);
        let mode = ReadMode::from_allow_stale(request.allow_stale);
        let message_id = request.message_id[..].try_into().map(Digest).map_err(|_| {
            ApiError::invalid(format!("message_id has {} bytes, but must have 32", request.message_id.len()))
        })?;
        let from_state =
            |state: MessageState| proto::LookupResponse { state: state.into(), ..Default::default() };
        Ok(Response::new(
            match self
                .api
                .reads
                .lookup_message(
                    &caller.client,
                    mode,
                    &*self.api.submissions,
                    message_id,
                    request.expires_at_ms,
                )
                .await?
            {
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
        split_request(request).0.client.unsent_bytes.check_capacity(0, 100)?;
        let document = self.api.status.build_status();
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
            held_ranges: encode_ranges(&document.held_ranges),
            damaged_ranges: encode_ranges(&document.damaged_ranges),
            json: document.encode_json(),
        }))
    }

    async fn get_block(&self, request: Request<proto::BlockRequest>) -> GrpcResult<proto::BlockResponse> {
        let (caller, proto::BlockRequest { height, allow_stale }) = split_request(request);
        self.read_block_response(
            &caller,
            proto::BlockRangeRequest { height, allow_stale, ..Default::default() },
        )
        .await
    }

    async fn get_block_range(
        &self,
        request: Request<proto::BlockRangeRequest>,
    ) -> GrpcResult<proto::BlockResponse> {
        let (caller, request) = split_request(request);
        self.read_block_response(&caller, request).await
    }

    async fn get_pinned_digests(
        &self,
        request: Request<proto::BlockRequest>,
    ) -> GrpcResult<proto::PinnedDigests> {
        let (caller, proto::BlockRequest { height, allow_stale }) = split_request(request);
        let mode = ReadMode::from_allow_stale(allow_stale);
        let digests = self.api.reads.read_pinned_digests(&caller.client, mode, height).await?;
        let summary_digests =
            digests.into_iter().map(|(height, digest)| (height, proto::encode_digests(&[digest])));
        Ok(Response::new(proto::PinnedDigests { summary_digests: summary_digests.collect() }))
    }

    async fn get_epochs(&self, request: Request<proto::EpochsRequest>) -> GrpcResult<proto::EpochsResponse> {
        let (caller, request) = split_request(request);
        if request.is_confirmation_required {
            self.api.progress.wait_for_epoch_if_started(request.from_epoch).await?;
        }
        caller.client.unsent_bytes.check_capacity(0, 100)?;
        let proofs = self
            .api
            .governance
            .list_epoch_proofs(request.from_epoch)
            .into_iter()
            .map(|(_, encoding)| encoding)
            .collect();
        let epochs = &self.api.progress.get_node_status().epochs;
        let (genesis, newest_epoch) =
            (encode(&epochs.get_genesis().epoch).into(), epochs.get_newest().epoch.number);
        let signing_id = proto::encode_digests(&[epochs.get_newest().signing_id]);
        let delivered_at_ms =
            self.api.progress.get_delivered_summary().map_or(0, |summary| summary.timestamp_ms);
        let block_time_ms = get_unix_ms().max(delivered_at_ms);
        Ok(Response::new(proto::EpochsResponse { genesis, proofs, newest_epoch, signing_id, block_time_ms }))
    }

    async fn get_evidence(
        &self,
        request: Request<proto::EvidenceRequest>,
    ) -> GrpcResult<proto::EvidenceResponse> {
        let (caller, _) = split_request(request);
        Ok(Response::new(proto::EvidenceResponse {
            json: self.api.governance.encode_evidence(&caller.client).await?,
        }))
    }

    async fn get_proposals(
        &self,
        request: Request<proto::ProposalsRequest>,
    ) -> GrpcResult<proto::ProposalsResponse> {
        split_request(request).0.client.unsent_bytes.check_capacity(0, 100)?;
        Ok(Response::new(proto::ProposalsResponse {
            json: encode_json(&self.api.governance.build_proposals()),
        }))
    }

    async fn get_result(&self, request: Request<proto::ResultRequest>) -> GrpcResult<proto::ResultResponse> {
        let (caller, request) = split_request(request);
        let mode = ReadMode::from_allow_stale(request.allow_stale);
        let answer = self.api.service.wait_for_result(&caller.client, mode, request.index).await?;
        let membership = self.api.progress.get_node_status().epochs.get_newest().clone();
        Ok(Response::new(proto::ResultResponse {
            height: answer.height,
            result: answer.result,
            result_proof: answer.proof.map(|proof| encode(&proof)).unwrap_or_default().into(),
            newest_epoch: membership.epoch.number,
            signing_id: proto::encode_digests(&[membership.signing_id]),
        }))
    }

    async fn get_results(
        &self,
        request: Request<proto::ResultsRequest>,
    ) -> GrpcResult<proto::ResultsResponse> {
        let (caller, request) = split_request(request);
        let mode = ReadMode::from_allow_stale(request.allow_stale);
        let proof_need =
            if request.allow_unverified_signatures { ProofNeed::Unverified } else { ProofNeed::Required };
        let runs = self
            .api
            .service
            .read_listed_results(&caller.client, mode, request.indexes.into(), proof_need)
            .await?;
        let blocks =
            runs.chunk_by(|left, right| left.height == right.height).map(|runs| encode_results(runs, true));
        Ok(Response::new(proto::ResultsResponse { blocks: blocks.collect() }))
    }

    async fn query(&self, request: Request<proto::QueryRequest>) -> GrpcResult<proto::QueryResponse> {
        let (caller, request) = split_request(request);
        let mode = ReadMode::from_allow_stale(request.allow_stale);
        let answer =
            self.api.service.query_service(&caller.client, mode, request.query, request.min_height).await?;
        Ok(Response::new(proto::QueryResponse { height: answer.height, result: answer.result }))
    }

    async fn submit_record(
        &self,
        request: Request<proto::RecordRequest>,
    ) -> GrpcResult<proto::RecordResponse> {
        let (caller, request) = split_request(request);
        self.api.governance.submit_record(&caller.client, request.record).await?;
        Ok(Response::new(proto::RecordResponse {}))
    }
}
