//! Pages of messages, and the subscriptions that stream them.
//!
//! Invariant: a subscription reads only while the HTTP library polls it, so a client that stops reading stops
//! its own stream and nothing queues for it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use stockade_proto::{self as proto, ErrorCode};
use stockade_types::encode;
use tonic::Status;

use super::{
    caller::{PageStream, encode_stream_message},
    results::encode_results,
    shared_pages::{EncodedPage, SharedPages},
};
use crate::{
    api::{
        limits::{ApiError, Charge, ClientQuota, MAX_SHARED_PAGE_BYTES},
        operations::{
            History, PageBuffer, PinnedProofs, ReadMode, ResultSource, Section, ServiceCalls, WindowedPage,
            choose_page_bytes, choose_window_bytes,
        },
    },
    service::ProofNeed,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Pause of a subscription whose client has too many unsent bytes.
const SUBSCRIPTION_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A subscriber that is further behind reads its own pages, under its own quota.
const MAX_SHARED_LAG_BLOCKS: u64 = 16;

/// Selects the same bytes each time, if the limit is the page's message count.
type PageRequest = (proto::ReadRequest, PinnedProofs);

fn encode_page(page: &proto::Page, proofs: PinnedProofs) -> EncodedPage {
    let last_section = page.sections.last();
    EncodedPage {
        bytes: encode_stream_message(page),
        message_count: page.sections.iter().map(|section| section.messages.len() as u32).sum(),
        last_height: last_section.map_or(0, |section| section.height),
        ends_with_whole_block: last_section.is_some_and(|section| section.siblings.is_empty()),
        proof_bytes: proofs.count_bytes(),
        proofs,
    }
}

/// Reads and encodes the page on a read thread.
async fn read_whole_page(
    service: &ServiceCalls,
    client: &Arc<ClientQuota>,
    (request, proofs): &PageRequest,
    max_bytes: usize,
) -> Result<EncodedPage, ApiError> {
    let (request, mode) = (*request, ReadMode::from_allow_stale(request.allow_stale));
    let read = |results: Option<ResultSource>| {
        let (results, proofs) = (results.map(|source| source.pin_proofs(proofs)), proofs.clone());
        let read = move |history: &History, _| {
            Ok(encode_page(&read_page(history, request, results.as_ref(), max_bytes)?, proofs))
        };
        service.reads.read_large(client, mode, read)
    };
    service.read_with_results((client, mode), request.from_index, get_proof_need(request), read).await
}

/// Returns the body of a response to `Read` that has only the first message.
pub async fn stream_first_message(
    service: ServiceCalls,
    client: Arc<ClientQuota>,
    request: proto::ReadRequest,
) -> Result<PageStream, ApiError> {
    let request = (proto::ReadRequest { limit: 1, ..request }, PinnedProofs::default());
    let page = WindowedPage::start(client.clone(), move || {
        let (service, client, request) = (service.clone(), client.clone(), request.clone());
        async move {
            let page = read_whole_page(&service, &client, &request, usize::MAX).await?;
            // An empty page would claim the end of the log without a read barrier.
            (page.message_count > 0).then_some(page.bytes).ok_or_else(WindowedPage::create_empty_page_error)
        }
    });
    let trailers = stream::iter([Err(Status::ok(""))]);
    Ok(page.await?.chunks.map(|chunk| chunk.map_err(Status::from)).chain(trailers).boxed())
}

struct Subscription {
    service: ServiceCalls,
    shared_pages: Arc<SharedPages>,
    client: Arc<ClientQuota>,
    /// Selects the page after the one in `buffer`.
    request: proto::ReadRequest,
    /// The page that is being sent, the request that selects exactly it, and the charge for that request's proofs.
    buffer: Option<(PageBuffer, PageRequest, Charge)>,
    /// The height of the previous page's last block, if other subscribers' pages can end at the same message.
    aligned_height: Option<u64>,
    _charge: Charge,
}

pub fn subscribe_to_pages(
    service: ServiceCalls,
    shared_pages: Arc<SharedPages>,
    client: Arc<ClientQuota>,
    request: proto::ReadRequest,
) -> Result<PageStream, ApiError> {
    let _charge = client.subscriptions.try_charge(1)?;
    let subscription =
        Subscription { service, shared_pages, client, request, buffer: None, aligned_height: None, _charge };
    let chunks = stream::try_unfold(subscription, async |mut subscription| {
        Ok(Some((subscription.take_chunk().await?, subscription)))
    });
    Ok(chunks.boxed())
}

impl Subscription {
    async fn take_chunk(&mut self) -> Result<Bytes, ApiError> {
        let (mut buffer, page_request, proof_charge) = match self.buffer.take() {
            Some(buffer) => buffer,
            None => {
                let (page, charge) = self.wait_for_page().await?;
                let page_request =
                    (proto::ReadRequest { limit: page.message_count, ..self.request }, page.proofs);
                let proof_charge = self.client.subscription_bytes.force_charge(page.proof_bytes);
                self.request.from_index += u64::from(page.message_count);
                (PageBuffer::new(self.client.clone(), page.bytes, charge), page_request, proof_charge)
            }
        };
        loop {
            if let Some(chunk) = buffer.take_chunk() {
                self.buffer = (!buffer.is_empty()).then_some((buffer, page_request, proof_charge));
                return Ok(chunk);
            }
            let (page, charge) =
                load_page(&self.service, &self.client, &page_request, PageSize::Exact).await?;
            buffer.reload_page(page.bytes, charge)?;
        }
    }

    /// Returns the next messages, or an empty page after `HEARTBEAT_INTERVAL` and a read barrier. A replica that cannot
    /// pass a barrier sends nothing while it gets blocks, and otherwise ends the stream: silence looks like a slow link.
    async fn wait_for_page(&mut self) -> Result<(EncodedPage, Charge), ApiError> {
        let (progress, request) = (&self.service.reads.progress, self.request);
        let mode = ReadMode::from_allow_stale(request.allow_stale);
        progress.wait_for_lease(mode).await?;
        let (head, mut heads) =
            (*progress.subscribe_to_head().borrow(), progress.subscribe_to_relayed_head());
        let is_caught_up = head.message_count == request.from_index
            || self.aligned_height.is_some_and(|height| height + MAX_SHARED_LAG_BLOCKS >= head.height);
        let wait_for_heartbeat = async {
            loop {
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
                let result = progress.wait_for_log_end(mode).await;
                if result.is_ok() || !progress.get_node_status().is_delivering() {
                    return result;
                }
            }
        };
        let has_messages = tokio::select! {
            _ = heads.wait_for(|head| head.message_count > request.from_index) => true,
            result = wait_for_heartbeat => result.map(|_| false)?,
        };
        if is_caught_up
            && has_messages
            && let Some((page, charge)) = self.load_shared_page().await?
        {
            // The page may have been read before the lease ended.
            progress.wait_for_lease(mode).await?;
            self.aligned_height = Some(page.last_height);
            return Ok((page, charge));
        }
        let (page, charge) =
            load_page(&self.service, &self.client, &(request, PinnedProofs::default()), PageSize::Fitting)
                .await?;
        self.aligned_height = page.ends_with_whole_block.then_some(page.last_height);
        Ok((page, charge))
    }

    /// Returns `None` if the page is not shared, or does not fit the client's limits.
    async fn load_shared_page(&self) -> Result<Option<(EncodedPage, Charge)>, ApiError> {
        let (service, request) = (self.service.clone(), self.request);
        // Proofs and results can double the size of the messages.
        let read = |quota| async move {
            read_whole_page(&service, &quota, &(request, PinnedProofs::default()), MAX_SHARED_PAGE_BYTES / 2)
                .await
        };
        let page = self.shared_pages.read_page(request, read).await.transpose()?;
        Ok(page.filter(|page| can_buffer(&self.client, page, PageSize::Fitting)).and_then(|page| {
            let charge = self.client.subscription_bytes.try_charge(page.bytes.len()).ok()?;
            Some((page, charge))
        }))
    }
}

/// Returns `None` if `request` asks for no results.
pub fn get_proof_need(request: proto::ReadRequest) -> Option<ProofNeed> {
    request.results.then_some(if request.proofs { ProofNeed::Required } else { ProofNeed::None })
}

pub fn read_page(
    history: &History,
    request: proto::ReadRequest,
    results: Option<&ResultSource>,
    max_bytes: usize,
) -> Result<proto::Page, ApiError> {
    let mut page = history.read_page(request.from_index, request.limit as usize, max_bytes)?;
    let section_count = page.sections.len();
    let results = results.map(|source| source.read_page_results(&mut page, max_bytes)).transpose()?;
    if page.sections.len() < section_count {
        history.shorten_proof(&mut page);
    }
    let mut results = results.into_iter().flatten().map(|section| encode_results(&[section], false));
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
            results: results.next(),
        }
    });
    let block_proof = page.proof.map(|proof| encode(&proof).into()).unwrap_or_default();
    Ok(proto::Page { first_index: request.from_index, sections: sections.collect(), block_proof })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PageSize {
    /// As many messages as fit.
    Fitting,
    /// As many as the request's limit, because a part of the page is sent.
    Exact,
}

/// A page that cannot be shortened needs only a window.
fn can_buffer(client: &ClientQuota, page: &EncodedPage, size: PageSize) -> bool {
    let size_bytes = page.bytes.len();
    choose_window_bytes(client, size_bytes).is_ok_and(|window_bytes| {
        window_bytes == size_bytes || size == PageSize::Exact || page.message_count <= 1
    })
}

/// Waits until the page fits the client's limits, and charges it to `subscription_bytes`.
async fn load_page(
    service: &ServiceCalls,
    client: &Arc<ClientQuota>,
    request: &PageRequest,
    size: PageSize,
) -> Result<(EncodedPage, Charge), ApiError> {
    let mut retry_delay = SUBSCRIPTION_RETRY_DELAY;
    let (budget, mut required_bytes) = (&client.subscription_bytes, 0);
    loop {
        while budget.check_capacity(required_bytes, 100).is_err() {
            tokio::time::sleep(SUBSCRIPTION_RETRY_DELAY).await;
        }
        let max_bytes = if size == PageSize::Exact { usize::MAX } else { choose_page_bytes(client) };
        match read_whole_page(service, client, request, max_bytes).await {
            Err(error) if error.code == ErrorCode::Busy => tokio::time::sleep(SUBSCRIPTION_RETRY_DELAY).await,
            Ok(page) if !can_buffer(client, &page, size) => {
                drop(page);
                // Each of these attempts reads the page again.
                retry_delay = (2 * retry_delay).min(HEARTBEAT_INTERVAL);
                tokio::time::sleep(retry_delay).await;
            }
            result => {
                let page = result?;
                required_bytes = page.bytes.len().min(budget.get_limit());
                if let Ok(charge) = budget.try_charge(required_bytes) {
                    return Ok((page, charge));
                }
            }
        }
    }
}
