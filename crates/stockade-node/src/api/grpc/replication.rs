//! The methods of the service `stockade.v1.Replication`.
//!
//! Invariant: a follower is a client, and has the limits of one. Its stream counts as a subscription.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use stockade_client::Inventory;
use stockade_proto::{self as proto, ErrorCode, replication_server::Replication};
use stockade_replica::BlockRequest;
use stockade_results::serve_request_without_service;
use stockade_types::{Digest, HeightRanges, encode};
use tonic::{Request, Response, Status};

use super::caller::{Caller, StreamOutput, encode_stream_message, split_request};
use crate::{
    api::{
        limits::{ApiError, ClientQuota},
        operations::{Api, BlockCursor, History, ReadMode, WindowedPage, choose_page_bytes},
    },
    mutex::lock,
};

type GrpcResult<T> = Result<Response<T>, Status>;

pub struct ReplicationService(pub Arc<Api>);

/// Waits for the block at `start`. Returns the next page, and the position after it.
async fn start_page(
    api: Arc<Api>,
    client: Arc<ClientQuota>,
    start: BlockCursor,
    last_height: u64,
) -> Result<(WindowedPage, BlockCursor), ApiError> {
    let mut heads = api.progress.subscribe_to_head();
    let head = *heads.wait_for(|head| head.height >= start.height).await.expect("`api` owns the sender");
    let (last_height, max_bytes) = (last_height.min(head.height), choose_page_bytes(&client));
    let (node_status, end) = (api.progress.get_node_status(), Arc::new(Mutex::new(start)));
    let (reader, page_end) = (client.clone(), end.clone());
    let read_page = move || {
        let (api, client, node_status, end) =
            (api.clone(), reader.clone(), node_status.clone(), page_end.clone());
        let read = move |history: &History, _| {
            let mut cursor = start;
            let items = cursor.read_page(&history.reader, &node_status.epochs, last_height, max_bytes)?;
            *lock(&end) = cursor;
            Ok(encode_stream_message(&proto::BlockPage { items: items.into() }))
        };
        async move { api.reads.read_large(&client, ReadMode::Confirmed, read).await }
    };
    let page = WindowedPage::start(client, read_page).await?;
    Ok((page, *lock(&end)))
}

fn encode_superset(mut ranges: HeightRanges) -> Bytes {
    ranges.merge_smallest_gaps(Inventory::MAX_RANGES);
    encode(&ranges).into()
}

impl ReplicationService {
    /// The caller verifies the answer, so it needs no read lease. `read` returns `None` if `subject` is not stored.
    async fn read_part(
        &self,
        caller: &Caller,
        subject: &'static str,
        read: impl FnOnce(&History) -> Option<Vec<u8>> + Clone + Send + 'static,
    ) -> GrpcResult<proto::ReplicationResponse> {
        let read = move |history: &History, _| {
            read(history).ok_or_else(|| {
                ApiError::new(ErrorCode::NotFound, format!("the replica does not have {subject}"))
            })
        };
        let body = self.0.reads.read_large(&caller.client, ReadMode::Stale, read).await?.into();
        Ok(Response::new(proto::ReplicationResponse { body }))
    }
}

#[tonic::async_trait]
impl Replication for ReplicationService {
    type SubscribeBlocksStream = stream::BoxStream<'static, Result<proto::BlockPage, Status>>;

    async fn subscribe_blocks(
        &self,
        request: Request<proto::BlocksRequest>,
    ) -> GrpcResult<Self::SubscribeBlocksStream> {
        let (Caller { client, .. }, proto::BlocksRequest { first_height, last_height }) =
            split_request(request);
        if first_height == 0 {
            return Err(ApiError::invalid("first_height is 0, but the first block has height 1").into());
        }
        let (api, charge) = (self.0.clone(), client.subscriptions.try_charge(1)?);
        let pages =
            stream::try_unfold((BlockCursor::from_height(first_height), charge), move |(cursor, charge)| {
                let page = start_page(api.clone(), client.clone(), cursor, last_height);
                async move {
                    if cursor.height > last_height {
                        return Ok::<_, ApiError>(None);
                    }
                    page.await.map(|(page, cursor)| Some((page.chunks, (cursor, charge))))
                }
            });
        let chunks = pages.try_flatten().map_err(Status::from).chain(stream::iter([Err(Status::ok(""))]));
        let mut response = Response::new(stream::empty().boxed());
        response.extensions_mut().insert(StreamOutput::new(Mutex::new(chunks.boxed())));
        Ok(response)
    }

    async fn get_inventory(
        &self,
        request: Request<proto::InventoryRequest>,
    ) -> GrpcResult<proto::InventoryResponse> {
        let ((caller, request), node_status) = (split_request(request), self.0.progress.get_node_status());
        let snapshot_height =
            request.snapshot_height.filter(|height| node_status.service.snapshot_heights.contains(height));
        lock(&node_status.service.follower_needs).add_statement(
            request.caller_id,
            request.first_needed_height,
            snapshot_height,
        );
        let keeps_all_results = self.0.status.settings.retention_s.is_none();
        let read = move |History { reader, .. }: &History, _| {
            let service = &node_status.service;
            let result_indexes = service
                .held_results
                .as_ref()
                .map(|results| results.list_claimed_indexes())
                .unwrap_or_default();
            let stored_indexes = (service.held_results.iter())
                .flat_map(|results| results.index_ranges.iter_ranges().rev().take(Inventory::MAX_RANGES));
            let offers = service.snapshot_store.as_ref().map(|store| store.read_offers());
            let (held_heights, damaged_heights) = (reader.get_held_ranges(), reader.get_damaged_ranges());
            Ok(proto::InventoryResponse {
                intact_heights: encode_superset(held_heights.compute_difference(&damaged_heights)),
                damaged_heights: encode_superset(damaged_heights),
                unconfirmed_heights: encode_superset(reader.get_unconfirmed_ranges()),
                result_indexes: encode_superset(result_indexes),
                stored_result_indexes: encode(&HeightRanges::from_iter(stored_indexes)).into(),
                resultless_indexes: encode(&HeightRanges::default()).into(),
                keeps_all_results,
                snapshot_offers: Bytes::from(encode(&offers.unwrap_or_default())),
            })
        };
        Ok(Response::new(self.0.reads.read_large(&caller.client, ReadMode::Stale, read).await?))
    }

    async fn get_history_part(
        &self,
        request: Request<proto::HistoryPartRequest>,
    ) -> GrpcResult<proto::ReplicationResponse> {
        let (caller, proto::HistoryPartRequest { request }) = split_request(request);
        let request: BlockRequest = borsh::from_slice(&request)
            .map_err(|error| ApiError::invalid(format!("request is not a Borsh BlockRequest: {error}")))?;
        self.read_part(&caller, "these blocks", move |history| Some(request.read_response(&history.reader)))
            .await
    }

    async fn get_snapshot_part(
        &self,
        request: Request<proto::SnapshotPartRequest>,
    ) -> GrpcResult<proto::ReplicationResponse> {
        let (caller, proto::SnapshotPartRequest { digest, chunk_index }) = split_request(request);
        let digest = digest[..]
            .try_into()
            .map(Digest)
            .map_err(|_| ApiError::invalid(format!("digest has {} bytes, but must have 32", digest.len())))?;
        let store = self.0.progress.get_node_status().service.snapshot_store.clone();
        self.read_part(&caller, "this part of a snapshot", move |_| store?.read_part(digest, chunk_index))
            .await
    }

    async fn get_result_part(
        &self,
        request: Request<proto::ResultPartRequest>,
    ) -> GrpcResult<proto::ReplicationResponse> {
        let (caller, proto::ResultPartRequest { request }) = split_request(request);
        let request = borsh::from_slice(&request)
            .map_err(|error| ApiError::invalid(format!("request is not a Borsh ResultRequest: {error}")))?;
        let node_status = self.0.progress.get_node_status();
        let serve_request = move |_: &History| match &node_status.service.gateway {
            Some(gateway) => Some(gateway.serve_request(request)),
            // A replica that is starting has not published its service yet.
            None => {
                serve_request_without_service(request).filter(|_| node_status.get_health().problem.is_none())
            }
        };
        self.read_part(&caller, "a service", serve_request).await
    }
}
