//! Fetches retained blocks from one holder at a time, while fewer than `f + 1` members return their digests.
//!
//! Invariants:
//! - The stored successor proves a block's summary, and the summary proves its header and its messages. The block is
//!   marked as unconfirmed (see [`FinalBlock::is_unconfirmed`]), because the holder can have falsified the rest.
//! - A batch is omitted only if no linked member claims an intact block. Storage keeps such a block as damaged.
//! - No response is blamable, since a correct holder may pass on such a record.
//! - Each holder gets the same time in each round, so hostile ones only divide the rate.
//!
//! Memory: [`MAX_TRANSFER_BYTES`], one response and one block.

use std::sync::Arc;

use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{
    Batch, Digest, EpochChain, FinalBlock, Instant, LaneTip, MemberSet, ReplicaId, assemble_message, encode,
};

use super::backfill::{PendingBlock, Transfer};
use super::encoding::{MAX_CHUNK_BYTES, MAX_HEADERS_PER_RESPONSE};
use super::repair::is_consistent;
use crate::tuning::backfill::{MAX_BUFFERED_BYTES, MAX_CHUNKS, MAX_INCOMPLETE_BLOCKS, PROGRESS_TIMEOUT};
use crate::{RepairedBlock, SyncContext, SyncRequest};

/// A correct response has less than three chunks.
const MAX_TRANSFER_BYTES: u64 = MAX_BUFFERED_BYTES + MAX_CHUNKS as u64 * 3 * MAX_CHUNK_BYTES;
/// An attempt lasts at most this many [`PROGRESS_TIMEOUT`]s, plus one per [`MAX_CHUNK_BYTES`] of its verified backlog.
const MAX_TIMEOUT_COUNT: u32 = MAX_CHUNKS as u32;

/// The transfer from one holder.
#[derive(Debug)]
struct Attempt {
    holder: ReplicaId,
    started_at: Instant,
    /// The duration in [`PROGRESS_TIMEOUT`]s, before the limit of [`MAX_TIMEOUT_COUNT`].
    timeout_count: u32,
    /// The greatest `backlog_bytes` of a verified header, which exceeds the size of its block.
    backlog_bytes: u64,
    /// `None` after a false response.
    transfer: Option<Transfer>,
    /// The greatest height that is not verified, and the digest of its summary.
    next_height: u64,
    next_summary: Digest,
    has_progressed: bool,
}

#[derive(Debug, Default)]
pub(super) struct SingleHolderBackfill {
    attempt: Option<Attempt>,
    /// Consecutive attempts without a block. Each such round lengthens the next, so that the largest block fits.
    failed_attempt_count: u32,
    /// Consecutive blocks that were returned without a certificate. It spans holders, since two hostile ones could alternate.
    uncertified_count: u64,
    /// The blocks that were returned without one of their batches.
    incomplete_count: u32,
}

/// Checks what the summary of `record` implies without the omitted ones of `batches`. A lane without an omitted batch is
/// then the digest chain of its tip, so no peer blames this replica for serving it.
fn is_incomplete_record_valid(record: &FinalBlock, batches: &[Option<Arc<Batch>>]) -> bool {
    let is_linked = |(parent, batch): (&LaneTip, &Option<Arc<Batch>>)| {
        batch
            .as_ref()
            .is_none_or(|batch| batch.header.lane != parent.lane || batch.header.parent == parent.digest)
    };
    is_consistent(record)
        && record.batches.iter().zip(batches.iter().skip(1)).all(is_linked)
        && encode(record).len() as u64 <= record.header.backlog_bytes.saturating_add(MAX_CHUNK_BYTES)
}

/// Returns whether each message of a complete block is at its stated location, as storage reads it, or in an omitted batch.
fn has_valid_content(block: &PendingBlock) -> bool {
    let Some(record) = &block.record else { return false };
    let batches: Vec<_> = block.batches.iter().flatten().cloned().collect();
    let is_record_valid = match batches.len() == block.batches.len() {
        true => record.verify_content(&batches, record.header.group_id).is_ok(),
        false => is_incomplete_record_valid(record, &block.batches),
    };
    // Without this bound, a holder could repeat all earlier batches of a lane in each block.
    batches.iter().map(|batch| batch.charge_bytes).sum::<u64>() <= record.header.backlog_bytes
        && is_record_valid
        && record.messages.iter().all(|entry| {
            let (batch_index, entry_index) = (entry.batch_index as usize, entry.entry_index as usize);
            let Some(lane) = record.get_message_lane(entry) else { return false };
            let batch_count = if lane.is_bulk() { entry_index } else { 1 };
            let Some(batches) = block.batches[batch_index..].get(..batch_count) else { return false };
            let Some(batches) = batches.iter().cloned().collect::<Option<Vec<_>>>() else { return true };
            let message = match lane.is_bulk() {
                true => assemble_message(record.header.group_id, &batches),
                false => batches[0].messages.get(entry_index).cloned(),
            };
            message.map(|message| (message.get_id(), message.get_expiry_ms()))
                == Some((entry.id, entry.expires_at_ms))
        })
}

impl Attempt {
    fn get_deadline(&self) -> Instant {
        let chunk_count = u32::try_from(self.backlog_bytes / MAX_CHUNK_BYTES).unwrap_or(u32::MAX);
        self.started_at
            + PROGRESS_TIMEOUT * self.timeout_count.min(MAX_TIMEOUT_COUNT.saturating_add(chunk_count))
    }

    /// Verifies the complete blocks in order. Returns `None` if one is false, or if the transfer exceeds its bound.
    fn verify_blocks(&mut self) -> Option<()> {
        let (blocks, mut max_bytes) = (&mut self.transfer.as_mut()?.blocks, MAX_TRANSFER_BYTES);
        let verified_count = blocks.partition_point(|block| block.height > self.next_height);
        for block in blocks.range_mut(verified_count..) {
            let Some((header, summary)) = block.read_header() else { break };
            (summary.compute_digest() == self.next_summary && summary.block == header.compute_digest())
                .then_some(())?;
            // The backlog includes the block's charges, which exceed both its batches and its record's lists.
            max_bytes = max_bytes.max(MAX_TRANSFER_BYTES + 2 * header.backlog_bytes);
            self.backlog_bytes = self.backlog_bytes.max(header.backlog_bytes);
            if !block.is_complete() {
                break;
            }
            has_valid_content(block).then_some(())?;
            block.certificate.take_if(|certificate| {
                (certificate.summary, certificate.block.digest) != (self.next_summary, summary.block)
            });
            (self.next_height, self.next_summary) = (block.height - 1, summary.previous);
        }
        (blocks.iter().map(|block| block.size_bytes).sum::<u64>() <= max_bytes).then_some(())
    }
}

impl SingleHolderBackfill {
    pub fn stop_transfer(&mut self) {
        self.attempt.iter_mut().for_each(|attempt| attempt.transfer = None);
    }

    /// Returns the deadline of an attempt at one block, after adding a [`PROGRESS_TIMEOUT`] for its digest and for each
    /// received [`MAX_CHUNK_BYTES`], up to the verified `backlog_bytes`.
    pub fn extend_deadline(&mut self) -> Option<Instant> {
        let attempt = self.attempt.as_mut()?;
        let block = attempt.transfer.as_ref().and_then(|transfer| transfer.blocks.front());
        let timeout_count =
            block.map_or(1, |block| 2 + block.size_bytes.min(attempt.backlog_bytes) / MAX_CHUNK_BYTES);
        attempt.timeout_count = u32::try_from(timeout_count).unwrap_or(u32::MAX);
        Some(attempt.get_deadline())
    }

    /// Omits the next batch if its holder has stated that it is damaged, and `is_block_lost` is `true` for its height and holder.
    pub fn omit_lost_batch(&mut self, is_block_lost: impl Fn(u64, ReplicaId) -> bool) {
        if let Some(attempt) = &mut self.attempt
            && let Some(transfer) = &mut attempt.transfer
            && let Some(block) = transfer.blocks.front_mut()
            && !block.damaged_holders.is_empty()
            && self.incomplete_count < MAX_INCOMPLETE_BLOCKS
            && is_block_lost(block.height, attempt.holder)
        {
            block.omit_batch();
            if attempt.verify_blocks().is_none() {
                attempt.transfer = None;
            }
        }
    }

    /// Fetches the blocks below `first_height`. `get_holders` returns the peers that claim a block, with a confirmed record or not.
    pub fn collect_needs(
        &mut self,
        context: &SyncContext,
        (first_height, parent_summary): (u64, Option<Digest>),
        get_holders: impl Fn(u64) -> MemberSet,
    ) -> Option<Vec<(SyncRequest, FetchSpec)>> {
        let (now, next_height) = (context.now, first_height - 1);
        if self.attempt.as_ref().is_none_or(|attempt| now >= attempt.get_deadline()) {
            let holders = get_holders(next_height) & context.peers;
            let previous_holder = self.attempt.as_ref().map(|attempt| attempt.holder);
            let holder =
                holders.iter().find(|&holder| Some(holder) > previous_holder).or(holders.iter().next())?;
            let next_summary = parent_summary?;
            let previous = self.attempt.take().filter(|attempt| attempt.has_progressed);
            self.failed_attempt_count = if previous.is_some() { 0 } else { self.failed_attempt_count + 1 };
            let timeout_count = 1 + self.failed_attempt_count.saturating_sub(1) / holders.len() as u32;
            let attempt = previous.filter(|attempt| attempt.holder == holder && attempt.transfer.is_some());
            self.attempt = Some(match attempt {
                Some(attempt) => Attempt { started_at: now, timeout_count, has_progressed: false, ..attempt },
                None => {
                    let transfer = Some(Transfer::new(now, next_height, true));
                    Attempt {
                        holder,
                        started_at: now,
                        timeout_count,
                        backlog_bytes: 0,
                        transfer,
                        next_height,
                        next_summary,
                        has_progressed: false,
                    }
                }
            });
        }
        let Attempt { holder, transfer, .. } = self.attempt.as_mut()?;
        let transfer = transfer.as_mut()?;
        transfer.record_stored_blocks(first_height);
        let select_holder = |height| get_holders(height) & MemberSet::EMPTY.with(*holder);
        transfer.has_driver_room().then(|| transfer.collect_needs(context, select_holder))
    }

    pub fn handle_response(
        &mut self,
        context: &SyncContext,
        peer: ReplicaId,
        request: SyncRequest,
        body: &[u8],
    ) -> Option<Outcome> {
        let attempt = self.attempt.as_mut().filter(|attempt| attempt.holder == peer)?;
        let outcome = attempt.transfer.as_mut()?.handle_response(context, peer, request, body);
        if outcome == Outcome::Invalid || attempt.verify_blocks().is_none() {
            attempt.transfer = None;
            return None;
        }
        Some(outcome)
    }

    /// A holder can omit certificates, which lengthens the proofs. Past a bound, blocks wait for a certified one.
    pub fn poll_block(&mut self, epochs: &EpochChain) -> Option<RepairedBlock> {
        let attempt = self.attempt.as_mut()?;
        let transfer = attempt.transfer.as_mut()?;
        let is_below_bound = self.uncertified_count < MAX_HEADERS_PER_RESPONSE;
        (transfer.blocks.iter().take_while(|block| block.height > attempt.next_height))
            .find(|block| is_below_bound || block.certificate.is_some())?;
        let RepairedBlock { block, batches } = transfer.poll_block(epochs)?;
        self.uncertified_count = if block.certificate.is_some() { 0 } else { self.uncertified_count + 1 };
        self.incomplete_count += u32::from(batches.len() < block.batches.len());
        attempt.has_progressed = true;
        Some(RepairedBlock { block: Arc::new(FinalBlock::to_unconfirmed(&block)), batches })
    }
}
