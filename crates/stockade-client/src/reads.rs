//! Verified reads, lookups and blocks.
//!
//! Invariant: "not saved so far" needs a quorum, so `f` hostile members and up to `f` correct ones that lag cannot
//! hide a saved message. It is never believed below a block that this client has verified. "Expired" needs
//! `f + 1` members, since a correct one says so only from history that covers the message's lifetime.
//! With `allow_stale`, the members that answer replace the quorum.

use std::sync::Arc;

use stockade_types::{
    BlockHeader, BlockProof, BlockResultProof, DeliverySummary, Digest, Message, PartialTree, Receipt,
    ReplicaId, Thresholds,
};
use tokio::task::JoinSet;

use crate::{
    Client, ClientError, ErrorCode, FailureKind, Failures, ReplicaFailure,
    connections::Stub,
    group::Group,
    history_check::MAX_INDEX,
    log_message::LogMessage,
    log_position::LogPosition,
    proto::{self, MessageState},
    query::{Answer, Query, run_query},
};

/// The result of [`Client::lookup_message`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The verified receipt.
    Saved(Receipt),
    /// A quorum has no receipt, and at least one member claims to be waiting for the message's block.
    Pending,
    /// A quorum has no receipt. The message may still be saved.
    Unknown,
    /// Confirmed by `f + 1` members: the message is not saved and never will be.
    Expired,
}

#[derive(Default)]
pub(crate) struct VerifiedPage {
    /// They start at the request's `from_index`, and have no gap.
    pub messages: Vec<LogMessage>,
    /// The newest proven block.
    pub position: Option<LogPosition>,
    /// One per section, also if its results exceed the limit. The caller passes them to [`Group::confirm_page_results`].
    pub result_proofs: Vec<Arc<BlockResultProof>>,
}

pub(crate) async fn verify_page(
    group: &Group,
    replica: ReplicaId,
    proto::ReadRequest { from_index, results: has_results, .. }: proto::ReadRequest,
    page: proto::Page,
) -> Result<VerifiedPage, ReplicaFailure> {
    if page.sections.is_empty() && page.block_proof.is_empty() {
        return Ok(VerifiedPage::default());
    } else if !page.sections.is_sorted_by(|left, right| left.height < right.height) {
        return Err(ReplicaFailure::from_invalid_answer(
            replica,
            "the heights of the page's sections do not ascend",
        ));
    }
    let message_count = page.sections.iter().map(|section| section.messages.len()).sum();
    if message_count > proto::MAX_PAGE_MESSAGES {
        let detail =
            format!("the page has {message_count} messages, but the limit is {}", proto::MAX_PAGE_MESSAGES);
        return Err(ReplicaFailure::from_invalid_answer(replica, detail));
    }
    let proof = group.verify_encoded_proof(replica, &page.block_proof).await?;
    let mut newest_summary = proof.summaries[0];
    let mut messages = Vec::with_capacity(message_count);
    let mut result_proofs = Vec::new();
    for mut section in page.sections {
        let results = section.results.take().unwrap_or_default();
        let (first_index, height) = (from_index + messages.len() as u64, section.height);
        newest_summary =
            verify_section(group.id, &proof, first_index, section, &mut messages).ok_or_else(|| {
                ReplicaFailure::from_invalid_answer(
                    replica,
                    format!(
                        "the page does not prove its messages from index {first_index} at height {height}"
                    ),
                )
            })?;
        if has_results {
            let section_messages = &mut messages[(first_index - from_index) as usize..];
            result_proofs.push(group.verify_section_results(replica, section_messages, results).await?);
        }
    }
    if messages.is_empty() && newest_summary.get_end_index() > from_index {
        return Err(ReplicaFailure::from_invalid_answer(
            replica,
            format!("the page omits the message at index {from_index}"),
        ));
    }
    let position = Some(LogPosition { epoch: proof.certificate.block.epoch, summary: newest_summary });
    Ok(VerifiedPage { messages, position, result_proofs })
}

fn verify_section(
    group_id: Digest,
    proof: &BlockProof,
    first_index: u64,
    section: proto::PageSection,
    messages: &mut Vec<LogMessage>,
) -> Option<DeliverySummary> {
    let summary = *proof
        .summaries
        .get(usize::try_from(section.height.checked_sub(proof.summaries[0].height)?).ok()?)?;
    let first_leaf_index = u32::try_from(first_index.checked_sub(summary.first_index)?).ok()?;
    let mut leaves = Vec::with_capacity(section.messages.len());
    for (leaf_index, stored) in (first_leaf_index..=u32::MAX).zip(section.messages) {
        let message = Message::new(group_id, &stored.nonce, stored.expires_at_ms, &stored.payload).ok()?;
        leaves.push((leaf_index, message.get_id()));
        let index = summary.first_index.checked_add(leaf_index.into())?;
        messages.push(LogMessage {
            index,
            height: summary.height,
            timestamp_ms: summary.timestamp_ms,
            message,
            result: None,
        });
    }
    let siblings = proto::decode_digests(&section.siblings);
    PartialTree::verify_multiproof(summary.root, summary.message_count, leaves, siblings).map(|_| summary)
}

#[derive(Clone)]
struct PageQuery(proto::ReadRequest);

impl Query for PageQuery {
    type Output = VerifiedPage;
    /// The log ends before `from_index`.
    type Claim = ();

    const HAS_LARGE_ANSWERS: bool = true;
    const REFUSAL_CODES: &[ErrorCode] = &[ErrorCode::Pruned, ErrorCode::NotFound];

    async fn ask_replica(
        &self,
        group: &Group,
        replica: ReplicaId,
    ) -> Result<Answer<Self::Output, ()>, ReplicaFailure> {
        let (request, proven) = (self.0, group.get_newest_summary());
        let (page, signature) =
            group.call_for_claim(replica, |mut stub: Stub| async move { stub.read(request).await }).await?;
        let mut page = verify_page(group, replica, request, page).await?;
        if !page.messages.is_empty() {
            page.messages.truncate(if request.limit == 0 { usize::MAX } else { request.limit as usize });
            return Ok(Answer::Proven(page));
        }
        signature.check_answer()?;
        if proven.is_some_and(|summary| request.from_index < summary.get_end_index()) {
            let detail = format!("the replica lacks the saved message at index {}", request.from_index);
            return Err(ReplicaFailure::new(replica, FailureKind::Behind, detail));
        }
        Ok(Answer::Claimed(()))
    }

    fn evaluate_claims(claims: &[()], thresholds: &Thresholds) -> Option<Self::Output> {
        (claims.len() >= thresholds.quorum).then(VerifiedPage::default)
    }
}

#[derive(Clone)]
struct LookupQuery {
    message_id: Digest,
    expires_at_ms: Option<u64>,
}

impl Query for LookupQuery {
    type Output = Lookup;
    type Claim = MessageState;

    async fn ask_replica(
        &self,
        group: &Group,
        replica: ReplicaId,
    ) -> Result<Answer<Lookup, MessageState>, ReplicaFailure> {
        let Self { message_id, expires_at_ms } = *self;
        let request = proto::LookupRequest {
            message_id: message_id.0.to_vec().into(),
            expires_at_ms,
            allow_stale: group.config.allow_stale,
        };
        let (response, signature) =
            group.call_for_claim(replica, |mut stub: Stub| async move { stub.lookup(request).await }).await?;
        Ok(match response.state() {
            MessageState::Saved => Answer::Proven(Lookup::Saved(
                verify_receipt(group, replica, message_id, &response.receipt).await?,
            )),
            state => signature.check_answer().map(|()| Answer::Claimed(state))?,
        })
    }

    fn evaluate_claims(claims: &[MessageState], thresholds: &Thresholds) -> Option<Lookup> {
        if claims.iter().filter(|&&state| state == MessageState::Expired).count() >= thresholds.one_honest {
            return Some(Lookup::Expired);
        }
        let lookup = if claims.contains(&MessageState::Pending) { Lookup::Pending } else { Lookup::Unknown };
        (claims.len() >= thresholds.quorum).then_some(lookup)
    }
}

#[derive(Clone)]
struct BlockQuery {
    height: u64,
}

impl Query for BlockQuery {
    type Output = Option<(BlockHeader, Arc<BlockProof>)>;
    /// The log ends before `height`.
    type Claim = ();

    async fn ask_replica(
        &self,
        group: &Group,
        replica: ReplicaId,
    ) -> Result<Answer<Self::Output, ()>, ReplicaFailure> {
        let (height, proven) = (self.height, group.get_newest_summary());
        let request = proto::BlockRequest { height, allow_stale: group.config.allow_stale };
        let call = |mut stub: Stub| async move { stub.get_block(request).await };
        let response = match group.call_replica(replica, call).await {
            Err(failure) if failure.get_code() == ErrorCode::NotFound => {
                if proven.is_some_and(|summary| (1..=summary.height).contains(&height)) {
                    let detail = format!("the replica lacks the certified block at height {height}");
                    return Err(ReplicaFailure::new(replica, FailureKind::Behind, detail));
                }
                return Ok(Answer::Claimed(()));
            }
            result => result?,
        };
        let proof = group.verify_encoded_proof(replica, &response.block_proof).await?;
        let header = borsh::from_slice::<BlockHeader>(&response.header)
            .ok()
            .filter(|header| header.height == height && header.compute_digest() == proof.summaries[0].block)
            .ok_or_else(|| {
                let detail = format!("block_proof does not prove a header at height {height}");
                ReplicaFailure::from_invalid_answer(replica, detail)
            })?;
        Ok(Answer::Proven(Some((header, proof))))
    }

    fn evaluate_claims(claims: &[()], thresholds: &Thresholds) -> Option<Self::Output> {
        (claims.len() >= thresholds.quorum).then_some(None)
    }
}

impl Group {
    pub fn create_read_request(&self, from_index: u64, limit: u32) -> proto::ReadRequest {
        proto::ReadRequest { from_index, limit, allow_stale: self.config.allow_stale, ..Default::default() }
    }

    /// Verifies the newest block of a quorum, or of as many members as answer, which updates the estimate of the block time.
    /// Returns the highest of those blocks if a quorum has answered.
    pub async fn fetch_newest_block(self: &Arc<Self>) -> Result<Option<DeliverySummary>, Failures> {
        let start_fetch = |replica| {
            let (group, request) = (self.clone(), self.create_read_request(MAX_INDEX, 1));
            async move {
                let (page, signature) =
                    group.call_for_claim(replica, async |mut stub: Stub| stub.read(request).await).await?;
                signature.check_answer()?;
                Ok(verify_page(&group, replica, request, page)
                    .await?
                    .position
                    .map(|position| position.summary))
            }
        };
        let (membership, mut summaries, mut failures) =
            (self.get_membership(), Vec::new(), Failures::default());
        let mut fetches: JoinSet<_> = membership.members.iter().map(start_fetch).collect();
        while summaries.len() < membership.thresholds.quorum {
            match fetches.join_next().await {
                Some(Ok(Ok(summary))) => summaries.push(summary),
                Some(Ok(Err(failure))) => failures.record_failure(failure),
                _ => return Err(failures),
            }
        }
        Ok(summaries.into_iter().flatten().max_by_key(|summary| summary.height))
    }
}

impl Client {
    /// Returns the local clock, or the timestamp of the newest block that the reachable members prove if that is later.
    pub async fn fetch_block_time_ms(&self) -> u64 {
        self.group.fetch_newest_block().await.ok();
        self.group.estimate_block_time_ms()
    }

    /// Returns up to `limit` verified consecutive messages from `from_index`; 0 selects the replica's default.
    /// The result is empty only if a quorum of members has no message at `from_index` yet.
    pub async fn read_messages(&self, from_index: u64, limit: u32) -> Result<Vec<LogMessage>, ClientError> {
        let query = PageQuery(self.group.create_read_request(from_index, limit));
        Ok(run_query(&self.group, query, self.group.config.request_timeout).await?.messages)
    }

    /// Like [`Self::read_messages`], with each message's proven result. The page ends where the service has not answered
    /// yet, and waits for it if that is at `from_index`.
    pub async fn read_messages_with_results(
        &self,
        from_index: u64,
        limit: u32,
    ) -> Result<Vec<LogMessage>, ClientError> {
        let request = proto::ReadRequest {
            results: true,
            proofs: true,
            ..self.group.create_read_request(from_index, limit)
        };
        loop {
            let page = run_query(&self.group, PageQuery(request), self.group.config.request_timeout).await?;
            if self.group.confirm_page_results(&page.result_proofs).await.map_err(ClientError::Unavailable)? {
                return Ok(page.messages);
            }
        }
    }

    /// Returns the state of a message. Without `expires_at_ms`, a replica that never saw the message cannot report
    /// it as expired.
    pub async fn lookup_message(
        &self,
        message_id: Digest,
        expires_at_ms: Option<u64>,
    ) -> Result<Lookup, ClientError> {
        run_query(&self.group, LookupQuery { message_id, expires_at_ms }, self.group.config.request_timeout)
            .await
    }

    /// Returns the verified header at `height` with its proof, or `None` if a quorum does not have it yet.
    pub async fn get_block(
        &self,
        height: u64,
    ) -> Result<Option<(BlockHeader, Arc<BlockProof>)>, ClientError> {
        run_query(&self.group, BlockQuery { height }, self.group.config.request_timeout).await
    }
}

async fn verify_receipt(
    group: &Group,
    replica: ReplicaId,
    message_id: Digest,
    encoding: &[u8],
) -> Result<Receipt, ReplicaFailure> {
    let Receipt { mut inclusion, proof, .. } = borsh::from_slice(encoding).map_err(|error| {
        ReplicaFailure::from_invalid_answer(replica, format!("receipt is malformed: {error}"))
    })?;
    let proof = group.verify_proof(replica, Arc::unwrap_or_clone(proof)).await?;
    inclusion.message_id = message_id;
    inclusion
        .verify(&proof.summaries[0])
        .map_err(|error| ReplicaFailure::from_invalid_answer(replica, error))?;
    Ok(Receipt { format_version: stockade_types::FORMAT_VERSION, inclusion, proof })
}
