//! A verified stream of whole blocks from one member or follower.
//!
//! Invariant: a returned block has a certified summary, and its header, batches and messages are those of that summary.
//! The proof covers neither the first batch of each lane nor which copy of a duplicate was delivered.
//! Memory: one page, one proof, and one block of at most `get_max_frame_bytes` per lane.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use borsh::BorshDeserialize;
use bytes::{Buf, Bytes};
use stockade_types::{
    Batch, BatchKind, BlockHeader, BlockProof, Certificate, DeliveredMessage, DeliverySummary, Digest, Epoch,
    FinalBlock, LaneId, Record, ReplicaId, assemble_message, is_bug_planted,
};
use tonic::Streaming;

use crate::{
    Client, FailureKind, ReplicaFailure,
    group::Group,
    proto::{self, BlockItem, MAX_STREAMED_PROOF_SUMMARIES},
};

/// A result of [`BlockStream::receive_block`].
#[derive(Debug)]
pub struct VerifiedBlock {
    /// It has a certificate if it ends `proof` or closes an epoch.
    pub record: FinalBlock,
    /// Those of `record.batches`.
    pub batches: Vec<Arc<Batch>>,
    /// Includes the block's summary.
    pub proof: Arc<BlockProof>,
}

/// A batch with the entries that are delivered from it.
type ReceivedBatch = (Arc<Batch>, Vec<u32>);

/// See [`Client::subscribe_blocks`].
pub struct BlockStream {
    group: Arc<Group>,
    source: ReplicaId,
    pages: Streaming<proto::BlockPage>,
    /// The rest of the newest page.
    unread: Bytes,
    next_height: u64,
    /// Covers `next_height`.
    proof: Option<Arc<BlockProof>>,
    /// The source sends its next proof after this height. The client's cache can extend `proof` beyond it.
    proven_height: u64,
}

impl Client {
    /// Returns a count that grows while the proof of a block is extended, so that a call which has failed with
    /// [`FailureKind::Unproven`] is worth repeating.
    pub fn count_verified_summary_ranges(&self) -> u64 {
        self.group.get_new_range_count()
    }

    /// Streams the blocks at `heights` from `source`, which is a member or one of [`Self::list_followers`].
    pub async fn subscribe_blocks(
        &self,
        source: ReplicaId,
        heights: RangeInclusive<u64>,
    ) -> Result<BlockStream, ReplicaFailure> {
        let (first_height, last_height) = heights.into_inner();
        let request = proto::BlocksRequest { first_height, last_height };
        let pages =
            self.group.call_replication(source, async |mut stub| stub.subscribe_blocks(request).await);
        Ok(BlockStream {
            pages: pages.await?,
            group: self.group.clone(),
            source,
            unread: Bytes::new(),
            next_height: first_height,
            proof: None,
            proven_height: 0,
        })
    }
}

/// Returns `None` if an entry does not exist.
fn locate_messages(
    group_id: Digest,
    batches: &[Arc<Batch>],
    entry_lists: &[Vec<u32>],
) -> Option<Vec<DeliveredMessage>> {
    let mut messages = Vec::with_capacity(entry_lists.iter().map(Vec::len).sum());
    for (batch_index, (batch, entry_indexes)) in batches.iter().zip(entry_lists).enumerate() {
        for &entry_index in entry_indexes {
            let assembled;
            let message = if batch.header.lane.is_bulk() {
                assembled = assemble_message(group_id, batches[batch_index..].get(..entry_index as usize)?)?;
                &assembled
            } else {
                batch.messages.get(entry_index as usize)?
            };
            let (id, expires_at_ms) = (message.get_id(), message.get_expiry_ms());
            messages.push(DeliveredMessage {
                id,
                expires_at_ms,
                batch_index: batch_index as u32,
                entry_index,
            });
        }
    }
    Some(messages)
}

impl BlockStream {
    /// Waits for the next block, without a timeout. The stream is unusable after an error or a cancelled call.
    pub async fn receive_block(&mut self) -> Result<VerifiedBlock, ReplicaFailure> {
        let proof = match self.proof.take() {
            Some(proof) => proof,
            None => self.receive_proof().await?,
        };
        let summary = proof.summaries[(self.next_height - proof.summaries[0].height) as usize];
        let (header, batch_count) = match self.receive_item().await? {
            BlockItem::Header { header, batch_count } if header.compute_digest() == summary.block => {
                (header, batch_count)
            }
            _ => return Err(self.report_invalid("the header differs from the summary")),
        };
        let (certificate, next_epoch) = self.find_certificate(&header, &summary, &proof).await?;
        let (batches, entry_lists): (Vec<_>, Vec<_>) =
            self.receive_batches(&header, batch_count).await?.into_iter().rev().unzip();
        let messages = locate_messages(self.group.id, &batches, &entry_lists)
            .ok_or_else(|| self.report_invalid("a delivered message is not in its batch"))?;
        let records = batches.iter().filter(|batch| batch.header.kind == BatchKind::Record).map(|batch| {
            let entry = Record::create_block_entry(batch.get_body(), batch.header.start_id, summary.block);
            (batch.header.lane.get_owner(), entry)
        });
        let (tips, records) = (batches.iter().map(|batch| batch.to_tip()).collect(), records.collect());
        let record =
            FinalBlock { header, summary, certificate, batches: tips, messages, records, next_epoch };
        if !is_bug_planted("streamed_block_is_not_verified") {
            record.verify_content(&batches, self.group.id).map_err(|cause| self.report_invalid(cause))?;
        }
        self.next_height += 1;
        self.proof = (self.next_height <= self.proven_height).then(|| proof.clone());
        Ok(VerifiedBlock { record, batches, proof })
    }

    fn report_invalid(&self, cause: impl std::fmt::Display) -> ReplicaFailure {
        let detail = format!("the block at height {} is invalid: {cause}", self.next_height);
        ReplicaFailure::from_invalid_answer(self.source, detail)
    }

    async fn receive_item(&mut self) -> Result<BlockItem, ReplicaFailure> {
        while self.unread.is_empty() {
            let page = self.pages.message().await;
            let page = page.map_err(|status| ReplicaFailure::from_status(self.source, &status))?;
            let report_end =
                || ReplicaFailure::new(self.source, FailureKind::Connection, "the stream has ended");
            self.unread = page.ok_or_else(report_end)?.items;
        }
        let mut unread = &self.unread[..];
        let item = BlockItem::deserialize(&mut unread).map_err(|error| self.report_invalid(error))?;
        self.unread.advance(self.unread.len() - unread.len());
        Ok(item)
    }

    async fn receive_proof(&mut self) -> Result<Arc<BlockProof>, ReplicaFailure> {
        let BlockItem::Proof(proof) = self.receive_item().await? else {
            return Err(self.report_invalid("no proof precedes it"));
        };
        let summary_count = proof.summaries.len();
        let proof = self.group.verify_proof(self.source, proof).await?;
        let first_height = proof.summaries[0].height;
        self.proven_height = match is_bug_planted("stream_follows_extended_proof") {
            true => proof.certificate.block.height,
            false => proof.summaries[summary_count - 1].height,
        };
        if first_height != self.next_height || summary_count > MAX_STREAMED_PROOF_SUMMARIES {
            let cause = format!("its proof has {summary_count} summaries from height {first_height}");
            return Err(self.report_invalid(cause));
        }
        Ok(proof)
    }

    /// Returns the block's own certificate and the epoch that it starts. Fails if a recovery has abandoned the block.
    async fn find_certificate(
        &mut self,
        header: &BlockHeader,
        summary: &DeliverySummary,
        proof: &BlockProof,
    ) -> Result<(Option<Arc<Certificate>>, Option<Epoch>), ReplicaFailure> {
        if header.next_epoch.is_some() && self.group.get_epoch_number() <= header.epoch {
            self.group.fetch_epochs(self.source).await?;
        }
        let epochs = self.group.get_epochs();
        epochs.check_header(header).map_err(|error| self.report_invalid(error))?;
        let own = Some(&proof.certificate).filter(|certificate| certificate.block.height == header.height);
        if header.next_epoch.is_none() {
            return Ok((own.cloned().map(Arc::new), None));
        }
        let closing = epochs.get_proofs().get(header.epoch as usize);
        let closing = closing.ok_or_else(|| self.report_invalid("the epoch that it names has no proof"))?;
        let certificate = own.unwrap_or(&closing.certificate);
        if certificate.summary != summary.compute_digest() {
            return Err(self.report_invalid("it closes an epoch without a certificate of its summary"));
        }
        Ok((Some(Arc::new(certificate.clone())), Some(closing.epoch.clone())))
    }

    /// Returns the batches in the order of their arrival. Each has the digest that the header or its child states.
    async fn receive_batches(
        &mut self,
        header: &BlockHeader,
        batch_count: u32,
    ) -> Result<Vec<ReceivedBatch>, ReplicaFailure> {
        let membership = self.group.get_epochs().get_membership(header.epoch).cloned();
        let max_lane_bytes =
            membership.map_or(0, |membership| membership.epoch.parameters.get_max_frame_bytes());
        // The next digest of each lane, and the bytes that it may still have.
        let mut lanes: BTreeMap<LaneId, (Digest, usize)> =
            header.cut.iter().map(|tip| (tip.lane, (tip.digest, max_lane_bytes))).collect();
        let mut batches: Vec<ReceivedBatch> = Vec::new();
        for _ in 0..batch_count {
            let BlockItem::Batch { encoding, entry_indexes } = self.receive_item().await? else {
                return Err(
                    self.report_invalid(format!("it has fewer batches than batch_count {batch_count}"))
                );
            };
            let batch = Batch::decode(self.group.id, encoding).map_err(|error| self.report_invalid(error))?;
            let is_in_order =
                batches.last().is_none_or(|(previous, _)| previous.header.lane >= batch.header.lane)
                    && entry_indexes.len() <= batch.messages.len().max(1);
            let lane = lanes.get_mut(&batch.header.lane).filter(|(digest, remaining_bytes)| {
                is_in_order && *digest == batch.digest && *remaining_bytes >= batch.encoding.len()
            });
            let lane =
                lane.ok_or_else(|| self.report_invalid("a batch is not the next one of the header's cut"))?;
            *lane = (batch.header.parent, lane.1 - batch.encoding.len());
            batches.push((Arc::new(batch), entry_indexes));
        }
        Ok(batches)
    }
}
