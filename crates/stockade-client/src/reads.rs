//! Verified reads, lookups and epoch queries.
//!
//! Invariant: a proven answer is taken from any one replica. An answer that cannot be proven, such as "no more
//! messages" or "expired", needs `f + 1` members.

use std::{sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use stockade_types::{
    BlockHeader, BlockProof, DeliverySummary, Digest, EpochChain, Message, PartialTree, Receipt, ReplicaId,
};
use tokio::task::JoinSet;

use crate::{
    Client, ClientError, ErrorCode,
    error::Failure,
    group::Group,
    proto::{self, MessageState},
};

/// Time without an answer after which one more replica is asked.
const QUERY_HEDGE_DELAY: Duration = Duration::from_millis(400);

/// A message whose content and index the client has verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogMessage {
    pub index: u64,
    pub height: u64,
    /// The timestamp of the message's block.
    pub timestamp_ms: u64,
    pub message: Message,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    Saved(Receipt),
    /// At least one of `f + 1` members claims to be waiting for the message's block.
    Pending,
    /// `f + 1` members have no receipt. The message may still be saved.
    Unknown,
    /// Confirmed by `f + 1` members: the message is not saved and never will be.
    Expired,
}

/// Returns the page's messages, which start at `from_index` and have no gap, and its newest proven summary.
pub(crate) async fn verify_page(
    group: &Group,
    replica: ReplicaId,
    from_index: u64,
    page: proto::Page,
) -> Result<(Vec<LogMessage>, Option<DeliverySummary>), Failure> {
    if page.sections.is_empty() && page.block_proof.is_empty() {
        return Ok((Vec::new(), None));
    }
    let proof = group.verify_encoded_proof(replica, &page.block_proof).await?;
    let mut newest_summary = proof.summaries[0];
    let mut messages = Vec::with_capacity(page.sections.iter().map(|section| section.messages.len()).sum());
    for section in page.sections {
        let (first_index, height) = (from_index + messages.len() as u64, section.height);
        newest_summary =
            verify_section(group.id, &proof, first_index, section, &mut messages).ok_or_else(|| {
                Failure::new(
                    replica,
                    format!(
                        "the page does not prove its messages from index {first_index} at height {height}"
                    ),
                )
            })?;
    }
    if messages.is_empty() && newest_summary.get_end_index() > from_index {
        return Err(Failure::new(replica, format!("the page omits the message at index {from_index}")));
    }
    Ok((messages, Some(newest_summary)))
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
        });
    }
    let siblings = proto::decode_digests(&section.siblings);
    PartialTree::verify_multiproof(summary.root, summary.message_count, leaves, siblings).map(|_| summary)
}

pub(crate) fn shuffle_members(group: &Group) -> Vec<ReplicaId> {
    let mut members: Vec<_> = group.get_membership().members.iter().collect();
    members.shuffle(&mut rand::rng());
    members
}

impl Client {
    /// Asks members in random order until `decide` returns a result. After an undecided answer, `f + 1` calls
    /// run at a time. `decide` also gets whether no further answer will come.
    async fn query_members<Answer: Send + 'static, Query, Decision>(
        &self,
        start_query: impl Fn(Arc<Group>, ReplicaId) -> Query,
        mut decide: impl FnMut(&mut Vec<Answer>, usize, bool) -> Option<Decision>,
    ) -> Result<Decision, ClientError>
    where
        Query: Future<Output = Result<Answer, Failure>> + Send + 'static,
    {
        let one_honest = self.group.get_membership().thresholds.one_honest;
        let mut unasked = shuffle_members(&self.group);
        let (mut queries, mut answers, mut failures) = (JoinSet::new(), Vec::new(), Vec::new());
        loop {
            let missing_count =
                if answers.is_empty() { 1 } else { one_honest.saturating_sub(answers.len() + queries.len()) };
            for replica in std::iter::from_fn(|| unasked.pop()).take(missing_count.max(1)) {
                queries.spawn(start_query(self.group.clone(), replica));
            }
            match tokio::time::timeout(QUERY_HEDGE_DELAY, queries.join_next()).await {
                Ok(Some(Ok(Ok(answer)))) => answers.push(answer),
                Ok(Some(Ok(Err(failure)))) => failures.push(failure),
                Ok(Some(Err(_))) => return Err(ClientError::Closed),
                Ok(None) => {
                    return decide(&mut answers, one_honest, true)
                        .ok_or_else(|| Failure::summarize_failures(&failures));
                }
                Err(_) => {}
            }
            if let Some(decision) = decide(&mut answers, one_honest, false) {
                return Ok(decision);
            }
        }
    }

    /// Returns up to `limit` verified consecutive messages from `from_index`; 0 selects the replica's default.
    /// The result is empty only if `f + 1` members have no message at `from_index` yet.
    pub async fn read_messages(&self, from_index: u64, limit: u32) -> Result<Vec<LogMessage>, ClientError> {
        let start_query = |group: Arc<Group>, replica| async move {
            let request = proto::ReadRequest { from_index, limit };
            let page =
                group.call_replica(replica, |mut stub| async move { stub.read(request).await }).await?;
            let (mut messages, _) = verify_page(&group, replica, from_index, page).await?;
            messages.truncate(if limit == 0 { usize::MAX } else { limit as usize });
            Ok(messages)
        };
        self.query_members(start_query, |pages, one_honest, _| {
            let has_enough_pages = pages.len() >= one_honest;
            pages.pop_if(|messages| !messages.is_empty() || has_enough_pages)
        })
        .await
    }

    /// Without `expires_at_ms`, a replica that never saw the message cannot report it as expired.
    pub async fn lookup_message(
        &self,
        message_id: Digest,
        expires_at_ms: Option<u64>,
    ) -> Result<Lookup, ClientError> {
        let start_query = |group: Arc<Group>, replica| async move {
            let request = proto::LookupRequest { message_id: message_id.0.to_vec().into(), expires_at_ms };
            let response =
                group.call_replica(replica, |mut stub| async move { stub.lookup(request).await }).await?;
            Ok(match response.state() {
                MessageState::Saved => {
                    Lookup::Saved(verify_receipt(&group, replica, message_id, &response.receipt).await?)
                }
                MessageState::Pending => Lookup::Pending,
                MessageState::Expired => Lookup::Expired,
                MessageState::Unknown | MessageState::Unspecified => Lookup::Unknown,
            })
        };
        self.query_members(start_query, |answers, one_honest, is_last| {
            let expired_count = answers.iter().filter(|&answer| *answer == Lookup::Expired).count();
            let undecided_count = answers.len() - expired_count;
            if let Some(saved) = answers.pop_if(|answer| matches!(answer, Lookup::Saved(_))) {
                Some(saved)
            } else if expired_count >= one_honest {
                Some(Lookup::Expired)
            } else if undecided_count >= one_honest || (is_last && answers.len() >= one_honest) {
                Some(if answers.contains(&Lookup::Pending) { Lookup::Pending } else { Lookup::Unknown })
            } else {
                None
            }
        })
        .await
    }

    /// Returns the verified header at `height` with its proof, or `None` if `f + 1` members do not have it yet.
    pub async fn get_block(
        &self,
        height: u64,
    ) -> Result<Option<(BlockHeader, Arc<BlockProof>)>, ClientError> {
        let start_query = |group: Arc<Group>, replica| async move {
            let request = proto::BlockRequest { height };
            let response = match group
                .call_replica(replica, |mut stub| async move { stub.get_block(request).await })
                .await
            {
                Err(failure) if failure.code == ErrorCode::NotFound => return Ok(None),
                result => result?,
            };
            let proof = group.verify_encoded_proof(replica, &response.block_proof).await?;
            let header = borsh::from_slice::<BlockHeader>(&response.header)
                .ok()
                .filter(|header| {
                    header.height == height && header.compute_digest() == proof.summaries[0].block
                })
                .ok_or_else(|| {
                    Failure::new(replica, format!("block_proof does not prove a header at height {height}"))
                })?;
            Ok(Some((header, proof)))
        };
        self.query_members(start_query, |blocks, one_honest, _| {
            let has_enough_answers = blocks.len() >= one_honest;
            blocks.pop_if(|block| block.is_some() || has_enough_answers)
        })
        .await
    }

    /// Fetches and verifies the epochs that `f + 1` members know, or as many members as are reachable.
    pub async fn refresh_epochs(&self) -> Result<EpochChain, ClientError> {
        let start_query = |group: Arc<Group>, replica| async move { group.fetch_epochs(replica).await };
        self.query_members(start_query, |answers, one_honest, is_last| {
            (answers.len() >= if is_last { 1 } else { one_honest }).then(|| self.get_epochs())
        })
        .await
    }
}

async fn verify_receipt(
    group: &Group,
    replica: ReplicaId,
    message_id: Digest,
    encoding: &[u8],
) -> Result<Receipt, Failure> {
    let Receipt { mut inclusion, proof, .. } = borsh::from_slice(encoding)
        .map_err(|error| Failure::new(replica, format!("receipt is malformed: {error}")))?;
    let proof = group.verify_proof(replica, Arc::unwrap_or_clone(proof)).await?;
    inclusion.message_id = message_id;
    inclusion.verify(&proof.summaries[0]).map_err(|error| Failure::new(replica, error))?;
    Ok(Receipt { format_version: stockade_types::FORMAT_VERSION, inclusion, proof })
}
