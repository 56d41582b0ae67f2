//! Fetches retained blocks from one holder at a time, while fewer than `f + 1` members return their digests.
//!
//! Invariants:
//! - The stored successor proves a block's summary, and the summary proves its header and its messages. The block is
//!   marked as unconfirmed (see [`FinalBlock::is_unconfirmed`]), because the holder can have falsified the rest.
//! - No response is blamable, since a correct holder may pass on such a record.
//! - Each holder gets the same time in each round, so hostile ones only divide the rate.
//!
//! Memory: [`MAX_TRANSFER_BYTES`], one response and one block.

use std::sync::Arc;

use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{Digest, EpochChain, FinalBlock, Instant, MemberSet, ReplicaId, assemble_message};

use super::backfill::{PendingBlock, Transfer};
use super::encoding::{MAX_CHUNK_BYTES, MAX_HEADERS_PER_RESPONSE};
use crate::tuning::backfill::{MAX_BUFFERED_BYTES, MAX_CHUNKS, PROGRESS_TIMEOUT};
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
}

/// Returns whether each message of a complete block is at its stated location, as storage reads it.
fn has_valid_content(block: &PendingBlock) -> bool {
    let batches: Option<Vec<_>> = block.batches.iter().cloned().collect();
    let (Some(record), Some(batches)) = (&block.record, batches) else { return false };
    // Without this bound, a holder could repeat all earlier batches of a lane in each block.
    batches.iter().map(|batch| batch.charge_bytes).sum::<u64>() <= record.header.backlog_bytes
        && record.verify_content(&batches, record.header.group_id).is_ok()
        && record.messages.iter().all(|entry| {
            let (batch_index, entry_index) = (entry.batch_index as usize, entry.entry_index as usize);
            let message = match record.get_message_lane(entry) {
                Some(lane) if lane.is_bulk() => (batches[batch_index..].get(..entry_index))
                    .and_then(|fragments| assemble_message(record.header.group_id, fragments)),
                Some(_) => batches[batch_index].messages.get(entry_index).cloned(),
                None => None,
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
        attempt.has_progressed = true;
        Some(RepairedBlock { block: Arc::new(FinalBlock::to_unconfirmed(&block)), batches })
    }
}
