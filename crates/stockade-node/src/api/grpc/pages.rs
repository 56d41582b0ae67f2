//! Pages of messages, and the subscriptions that stream them.
//!
//! Invariant: a subscription reads only while the HTTP library polls it, so a client that stops reading stops
//! its own stream and nothing queues for it.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use prost::Message as _;
use stockade_proto::{self as proto, ErrorCode};
use stockade_types::encode;

use super::{caller::PageStream, page_buffer::PageBuffer, results::encode_results};
use crate::{
    api::{
        limits::{ApiError, Charge, ClientQuota},
        operations::{History, ReadMode, ResultSource, Section, ServiceCalls, choose_page_bytes},
    },
    service::ProofNeed,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Pause of a subscription whose client has too many unsent bytes.
const SUBSCRIPTION_RETRY_DELAY: Duration = Duration::from_millis(20);

pub fn subscribe_to_pages(
    service: ServiceCalls,
    client: Arc<ClientQuota>,
    request: proto::ReadRequest,
) -> Result<PageStream, ApiError> {
    let charge = client.subscriptions.try_charge(1)?;
    let pages = stream::try_unfold(
        (service, client, request, None, charge),
        async |(service, client, mut request, buffer, charge)| {
            let mut buffer = match buffer {
                Some(buffer) => buffer,
                None => {
                    let (page, page_charge) = wait_for_page(&service, &client, request).await?;
                    let buffer = PageBuffer::new(client.clone(), &page, page_charge);
                    request.from_index += u64::from(buffer.message_count);
                    buffer
                }
            };
            loop {
                if let Some(chunk) = buffer.take_chunk() {
                    let buffer = Some(buffer).filter(|buffer| !buffer.is_empty());
                    return Ok(Some((chunk, (service, client, request, buffer, charge))));
                }
                let evicted = proto::ReadRequest {
                    from_index: buffer.from_index,
                    limit: buffer.message_count,
                    ..request
                };
                let (page, page_charge) = load_page(&service, &client, evicted, |_| usize::MAX).await?;
                buffer.reload_page(&page, page_charge)?;
            }
        },
    );
    Ok(pages.boxed())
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
    let results = results.map(|source| source.read_page_results(&mut page, max_bytes)).transpose()?;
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

/// Returns the next messages, or an empty page after `HEARTBEAT_INTERVAL` and a read barrier. A replica that cannot
/// pass a barrier sends nothing while it gets blocks, and otherwise ends the stream: silence looks like a slow link.
async fn wait_for_page(
    service: &ServiceCalls,
    client: &Arc<ClientQuota>,
    request: proto::ReadRequest,
) -> Result<(proto::Page, Charge), ApiError> {
    let (reads, mode) = (&service.reads, ReadMode::from_allow_stale(request.allow_stale));
    reads.progress.wait_for_lease(mode).await?;
    let mut head = reads.progress.subscribe_to_head();
    let wait_for_heartbeat = async {
        loop {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            let result = reads.progress.wait_for_log_end(mode).await;
            if result.is_ok() || !reads.progress.get_node_status().is_delivering() {
                return result;
            }
        }
    };
    tokio::select! {
        _ = head.wait_for(|head| head.message_count > request.from_index) => {}
        result = wait_for_heartbeat => result.map(drop)?,
    }
    load_page(service, client, request, choose_page_bytes).await
}

/// Waits until the page fits the client's limits, and charges it to `subscription_bytes`.
async fn load_page(
    service: &ServiceCalls,
    client: &Arc<ClientQuota>,
    request: proto::ReadRequest,
    choose_max_bytes: fn(&ClientQuota) -> usize,
) -> Result<(proto::Page, Charge), ApiError> {
    let mode = ReadMode::from_allow_stale(request.allow_stale);
    let mut retry_delay = SUBSCRIPTION_RETRY_DELAY;
    let (budget, mut required_bytes) = (&client.subscription_bytes, 0);
    loop {
        while budget.check_capacity(required_bytes, 100).is_err() {
            tokio::time::sleep(SUBSCRIPTION_RETRY_DELAY).await;
        }
        let max_bytes = choose_max_bytes(client);
        let read = |results: Option<ResultSource>| {
            service.reads.read_large(client, mode, move |history, _| {
                read_page(history, request, results.as_ref(), max_bytes)
            })
        };
        match service
            .read_with_results((client, mode), request.from_index, get_proof_need(request), read)
            .await
        {
            Err(error) if error.code == ErrorCode::Busy => tokio::time::sleep(SUBSCRIPTION_RETRY_DELAY).await,
            Ok(page) if client.unsent_bytes.check_shared_capacity(page.encoded_len()).is_err() => {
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
