//! Tells the driver when the delivered log holds every block that was certified anywhere at the time of a request.
//!
//! Invariant: a batch passes a request only if it is an own batch that was sealed after it. No block can order
//! that batch before its signature exists, so every block certified before the request is an ancestor. No clock
//! and no claim of a peer is involved.
//! Bound: requests share the batches that are sealed anyway. In an idle log [`crate::read_quorum`] passes them.
//! Otherwise they add one empty batch per block interval, and none while `MAX_UNORDERED_BARRIERS` are unordered.
//! Memory: at most one entry per unordered batch of the own main lane.

use std::{collections::VecDeque, time::Duration};

use stockade_types::{Instant, LaneTip, Now};

/// Keeps the empty batches of a stall from filling the lane's window.
const MAX_UNORDERED_BARRIERS: usize = 4;
const ALIGNED_INTERVAL_MS: u64 = 1_000;

#[derive(Debug, Default)]
pub(crate) struct ReadBarrier {
    /// Tokens ascend from 1, and each covers all lower ones.
    requested_token: u64,
    passed_token: u64,
    /// Each batch with the newest token at its seal, oldest first.
    unordered: VecDeque<(LaneTip, u64)>,
    sealed_at: Instant,
    aligned_deadline: Option<Instant>,
}

impl ReadBarrier {
    pub fn record_request(&mut self, token: u64) {
        self.requested_token = self.requested_token.max(token);
    }

    fn needs_batch(&self) -> bool {
        self.requested_token > self.unordered.back().map_or(self.passed_token, |&(_, token)| token)
    }

    /// Returns the newest token, if no batch serves it.
    pub fn get_unserved_token(&self) -> Option<u64> {
        self.needs_batch().then_some(self.requested_token)
    }

    /// Records that a quorum has passed `token`, which was unserved.
    pub fn record_quorum(&mut self, token: u64) {
        self.passed_token = token;
        self.unordered.clear();
    }

    /// Discards the batches that will never be delivered, after a state sync or a new incarnation. Their requests
    /// need another batch.
    pub fn discard_lost_batches(&mut self, final_sequence: u64, signed_sequence: u64) {
        self.unordered.retain(|(tip, _)| final_sequence < tip.sequence && tip.sequence <= signed_sequence);
    }

    /// Returns when to seal an empty batch, unless another one is sealed first.
    pub fn get_seal_deadline(&self, block_interval: Duration) -> Option<Instant> {
        (self.needs_batch() && self.unordered.len() < MAX_UNORDERED_BARRIERS)
            .then(|| self.sealed_at + block_interval)
    }

    /// Like [`Self::get_seal_deadline`], for a disk that is nearly full. All members seal at the start of a second of
    /// their clocks, so their batches share a block, and readers cause about as many blocks as an idle group makes.
    pub fn get_aligned_seal_deadline(&mut self, now: Now) -> Option<Instant> {
        self.get_seal_deadline(Duration::ZERO)?;
        let delay = Duration::from_millis(ALIGNED_INTERVAL_MS - now.unix_ms % ALIGNED_INTERVAL_MS);
        Some(*self.aligned_deadline.get_or_insert(now.instant + delay))
    }

    pub fn record_sealed_batch(&mut self, now: Instant, tip: LaneTip) {
        if self.needs_batch() && !tip.lane.is_bulk() {
            self.unordered.push_back((tip, self.requested_token));
            (self.sealed_at, self.aligned_deadline) = (now, None);
        }
    }

    /// Returns the newest token that a delivered block with `batches` passes.
    pub fn record_delivery(&mut self, batches: &[LaneTip]) -> Option<u64> {
        let index = self.unordered.iter().rposition(|(tip, _)| batches.contains(tip))?;
        (_, self.passed_token) = self.unordered.drain(..=index).next_back()?;
        Some(self.passed_token)
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{LaneId, ReplicaId};

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);

    fn create_tip(sequence: u64) -> LaneTip {
        LaneTip { sequence, ..LaneTip::empty(LaneId::main_of(ReplicaId::from_index(0))) }
    }

    #[test]
    fn request_passes_only_with_a_batch_that_was_sealed_after_it() {
        let mut barrier = ReadBarrier::default();
        barrier.record_sealed_batch(Instant(0), create_tip(1));
        barrier.record_request(1);
        barrier.record_sealed_batch(Instant(0), create_tip(2));
        barrier.record_request(2);
        assert_eq!(barrier.record_delivery(&[create_tip(1)]), None);
        assert_eq!(barrier.record_delivery(&[create_tip(2)]), Some(1));
        assert_eq!(barrier.get_seal_deadline(INTERVAL), Some(Instant(0) + INTERVAL));
    }

    #[test]
    fn stall_limits_the_empty_batches_and_lost_ones_are_replaced() {
        let mut barrier = ReadBarrier::default();
        let limit = MAX_UNORDERED_BARRIERS as u64;
        for sequence in 1..=limit {
            barrier.record_request(sequence);
            barrier.record_sealed_batch(Instant(0), create_tip(sequence));
        }
        barrier.record_request(limit + 1);
        assert_eq!(barrier.get_seal_deadline(INTERVAL), None);
        barrier.discard_lost_batches(limit, limit);
        assert!(barrier.get_seal_deadline(INTERVAL).is_some());
    }
}
