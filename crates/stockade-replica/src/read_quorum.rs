//! Passes a read barrier without a block, so that polling does not make an idle log grow.
//!
//! Invariant: a round passes once a quorum, asked after the request, has voted for no height above the delivered one. Every
//! earlier receipt has a certificate, whose signers share a correct member with that quorum. A member answers only after
//! the delivery of a batch that its current process has sealed. That block follows every final block for which an earlier
//! process has voted, so an old or empty disk hides no vote.
//! Bound: one round at a time, and at most one per block interval.
//! Memory: one height per member.

use std::{collections::BTreeMap, time::Duration};

use stockade_types::{Digest, Instant, LaneTip, Membership, ReplicaId, is_bug_planted};

#[derive(Debug)]
struct Round {
    token: u64,
    epoch_digest: Digest,
    voted_heights: BTreeMap<ReplicaId, u64>,
}

#[derive(Debug)]
enum Anchor {
    Missing,
    /// The oldest main batch of this process that may still be delivered.
    Sealed(LaneTip),
    Delivered,
}

#[derive(Debug)]
pub(crate) struct ReadQuorum {
    /// Of the newest round. It starts at a random value, so that no answer to an earlier process counts.
    nonce: u64,
    started_at: Instant,
    round: Option<Round>,
    anchor: Anchor,
    /// The highest height for which this process has voted, in any view.
    voted_height: u64,
    delivered_height: u64,
    /// Whether the newest delivered block has no message.
    is_log_idle: bool,
}

impl ReadQuorum {
    pub fn new(seed: &[u8]) -> Self {
        let digest = Digest::of_parts("stockade/read-quorum", [seed]);
        Self {
            nonce: u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])),
            started_at: Instant::default(),
            round: None,
            anchor: Anchor::Missing,
            voted_height: 0,
            delivered_height: 0,
            is_log_idle: false,
        }
    }

    /// Call it before the vote is counted or sent.
    pub fn record_vote(&mut self, height: u64) {
        self.voted_height = self.voted_height.max(height);
    }

    /// The batch serves every request, so it also ends the round. No earlier process has sent `readiness_sequence`.
    pub fn record_sealed_batch(&mut self, tip: LaneTip, readiness_sequence: Option<u64>) {
        if !tip.lane.is_bulk() {
            self.round = None;
            if matches!(self.anchor, Anchor::Missing)
                && readiness_sequence.is_some_and(|first| tip.sequence >= first)
            {
                self.anchor = Anchor::Sealed(tip);
            }
        }
    }

    /// See [`crate::read_barrier::ReadBarrier::discard_lost_batches`].
    pub fn discard_lost_batches(&mut self, final_sequence: u64, signed_sequence: u64) {
        if matches!(self.anchor, Anchor::Sealed(tip) if tip.sequence <= final_sequence || signed_sequence < tip.sequence)
        {
            self.anchor = Anchor::Missing;
        }
    }

    pub fn record_delivery(&mut self, height: u64, batches: &[LaneTip], message_count: usize) {
        self.delivered_height = height;
        self.is_log_idle = message_count == 0;
        if matches!(self.anchor, Anchor::Sealed(tip) if batches.contains(&tip)) {
            self.anchor = Anchor::Delivered;
        }
    }

    /// Returns a height that no final block with a vote of this member exceeds, if it knows one.
    pub fn get_voted_height(&self) -> Option<u64> {
        let voted_height = if is_bug_planted("read_quorum_hides_votes") { 0 } else { self.voted_height };
        matches!(self.anchor, Anchor::Delivered).then_some(voted_height.max(self.delivered_height))
    }

    /// Returns whether a round should replace an empty batch. Under load the batch costs no further block.
    pub fn is_useful(&self) -> bool {
        self.is_log_idle && self.get_voted_height().is_some()
    }

    /// Returns when the current round has failed.
    pub fn get_round_deadline(&self, timeout: Duration) -> Option<Instant> {
        self.round.as_ref().map(|_| self.started_at + timeout)
    }

    pub fn get_start_deadline(&self, block_interval: Duration) -> Instant {
        self.started_at + block_interval
    }

    /// Returns the nonce of the query.
    pub fn start_round(&mut self, now: Instant, token: u64, epoch_digest: Digest) -> u64 {
        self.nonce = self.nonce.wrapping_add(1);
        self.started_at = now;
        self.round = Some(Round { token, epoch_digest, voted_heights: BTreeMap::new() });
        self.nonce
    }

    /// `member` must hold its key of the current epoch.
    pub fn record_answer(&mut self, member: ReplicaId, nonce: u64, voted_height: u64) {
        if let Some(round) = self.round.as_mut().filter(|_| nonce == self.nonce) {
            round.voted_heights.insert(member, voted_height);
        }
    }

    /// Ends the round if it has passed, and returns its token and the delivered height.
    pub fn take_passed_round(&mut self, membership: &Membership) -> Option<(u64, u64)> {
        self.round.take_if(|round| round.epoch_digest != membership.epoch_digest);
        let has_quorum = |round: &mut Round| {
            let covered = round.voted_heights.values().filter(|&&height| height <= self.delivered_height);
            covered.count() >= membership.thresholds.quorum
        };
        self.round.take_if(has_quorum).map(|round| (round.token, self.delivered_height))
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{LaneId, testing::TestGroup};

    use super::*;

    fn create_tip(sequence: u64) -> LaneTip {
        LaneTip { sequence, ..LaneTip::empty(LaneId::main_of(ReplicaId::from_index(0))) }
    }

    #[test]
    fn member_answers_only_after_a_batch_of_its_process_and_includes_its_votes() {
        let mut quorum = ReadQuorum::new(b"seed");
        quorum.record_sealed_batch(create_tip(4), Some(5));
        quorum.record_delivery(9, &[create_tip(4)], 0);
        quorum.record_sealed_batch(create_tip(5), Some(5));
        // An earlier process has signed another batch with that sequence.
        quorum.record_delivery(10, &[LaneTip { offset: 1, ..create_tip(5) }], 0);
        assert_eq!(quorum.get_voted_height(), None);
        quorum.discard_lost_batches(5, 5);
        quorum.record_sealed_batch(create_tip(6), Some(5));
        quorum.record_delivery(11, &[create_tip(6)], 0);
        assert_eq!(quorum.get_voted_height(), Some(11));
        [13, 12].into_iter().for_each(|height| quorum.record_vote(height));
        assert_eq!(quorum.get_voted_height(), Some(13));
    }

    #[test]
    fn round_needs_a_quorum_of_its_own_answers_at_or_below_the_delivered_height() {
        let (mut quorum, membership) = (ReadQuorum::new(b"seed"), TestGroup::new(4).membership);
        let members = [0, 1, 2, 3].map(ReplicaId::from_index);
        quorum.record_delivery(10, &[], 0);
        let earlier_nonce = quorum.start_round(Instant(0), 1, membership.epoch_digest);
        let nonce = quorum.start_round(Instant(0), 2, membership.epoch_digest);
        quorum.record_answer(members[3], earlier_nonce, 0);
        for (member, height) in [(0, 10), (1, 0), (1, 0), (2, 11)] {
            quorum.record_answer(members[member], nonce, height);
        }
        assert_eq!(quorum.take_passed_round(&membership), None);
        quorum.record_delivery(11, &[], 0);
        assert_eq!(quorum.take_passed_round(&membership), Some((2, 11)));
        let nonce = quorum.start_round(Instant(0), 3, Digest::ZERO);
        members.into_iter().for_each(|member| quorum.record_answer(member, nonce, 0));
        assert_eq!(quorum.take_passed_round(&membership), None, "the round is of another epoch");
    }
}
