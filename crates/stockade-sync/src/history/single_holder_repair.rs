//! Repairs a damaged block from one holder at a time, once `f + 1` members have not supplied it for [`JOB_TIMEOUT`].
//!
//! Invariants:
//! - The block is verified and marked as in [`super::single_holder`]. Storage keeps its own record if that is intact.
//! - Each pair of a height and a holder gets one attempt per round, so neither an unrepairable block nor a hostile holder
//!   prevents another repair.
//!
//! Memory: one [`SingleHolderBackfill`], and one entry per damaged block.

use std::collections::BTreeMap;

use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{Digest, EpochChain, Instant, MemberSet, ReplicaId};

use super::single_holder::SingleHolderBackfill;
use crate::tuning::{backfill::PROGRESS_TIMEOUT, repair::JOB_TIMEOUT};
use crate::{DamagedBlock, RepairedBlock, SyncContext, SyncRequest};

#[derive(Debug, Default)]
pub(crate) struct SingleHolderRepair {
    /// By height: since when the block is listed, and the digest of its summary.
    damaged_blocks: BTreeMap<u64, (Instant, Option<Digest>)>,
    /// The height and the holder of the newest attempt.
    cursor: Option<(u64, ReplicaId)>,
    /// The deadline and the transfer of that attempt, while it runs.
    attempt: Option<(Instant, SingleHolderBackfill)>,
}

impl SingleHolderRepair {
    pub fn set_damaged_blocks(&mut self, now: Instant, blocks: &[DamagedBlock]) {
        let create_entry = |block: &DamagedBlock| {
            let listed_at = self.damaged_blocks.get(&block.height).map_or(now, |entry| entry.0);
            (block.height, (listed_at, block.summary_digest))
        };
        self.damaged_blocks = blocks.iter().filter(|block| !block.is_readable).map(create_entry).collect();
    }

    /// Returns whether `request` belongs to the running attempt.
    pub fn owns_request(&self, request: SyncRequest) -> bool {
        let (SyncRequest::RecordDigests { last_height: height, .. }
        | SyncRequest::RetainedBlocks { height, .. }) = request
        else {
            return false;
        };
        request.allows_unconfirmed()
            && self.attempt.is_some()
            && self.cursor.is_some_and(|cursor| cursor.0 == height)
    }

    pub fn cancel_attempt(&mut self) {
        self.attempt = None;
    }

    fn start_next_attempt(&mut self, now: Instant, get_holders: impl Fn(u64) -> MemberSet) {
        let list_candidates = |first_height| {
            (self.damaged_blocks.range(first_height..))
                .filter(|(_, (listed_at, digest))| digest.is_some() && now - *listed_at >= JOB_TIMEOUT)
                .flat_map(|(&height, _)| get_holders(height).iter().map(move |holder| (height, holder)))
        };
        let next = list_candidates(self.cursor.map_or(0, |cursor| cursor.0))
            .find(|&candidate| Some(candidate) > self.cursor)
            .or_else(|| list_candidates(0).next());
        self.cursor = next.or(self.cursor);
        self.attempt = next.map(|_| (now + PROGRESS_TIMEOUT, SingleHolderBackfill::default()));
    }

    /// `get_holders` returns the linked members that do not claim to have pruned a height.
    pub fn collect_needs(
        &mut self,
        context: &SyncContext,
        get_holders: impl Fn(u64) -> MemberSet,
    ) -> Option<Vec<(SyncRequest, FetchSpec)>> {
        if let Some((deadline, transfer)) = &mut self.attempt {
            *deadline = transfer.extend_deadline().unwrap_or(*deadline);
        }
        if self.attempt.as_ref().is_none_or(|(deadline, _)| context.now >= *deadline)
            || self.cursor.is_some_and(|(height, _)| !self.damaged_blocks.contains_key(&height))
        {
            self.start_next_attempt(context.now, get_holders);
        }
        let ((height, holder), (_, transfer)) = self.cursor.zip(self.attempt.as_mut())?;
        let successor = (height + 1, self.damaged_blocks.get(&height)?.1);
        let mut needs = transfer.collect_needs(context, successor, |_| MemberSet::EMPTY.with(holder))?;
        needs.retain(|&(request, _)| self.owns_request(request));
        Some(needs)
    }

    pub fn handle_response(
        &mut self,
        context: &SyncContext,
        peer: ReplicaId,
        request: SyncRequest,
        body: &[u8],
    ) -> Option<Outcome> {
        self.attempt.as_mut()?.1.handle_response(context, peer, request, body)
    }

    pub fn poll_block(&mut self, epochs: &EpochChain) -> Option<RepairedBlock> {
        let repaired = self.attempt.as_mut()?.1.poll_block(epochs)?;
        self.attempt = None;
        self.damaged_blocks.remove(&repaired.block.header.height);
        Some(repaired)
    }
}
