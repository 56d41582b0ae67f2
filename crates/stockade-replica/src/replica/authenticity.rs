//! Decides whether a fetched batch comes from its lane's owner, and which tips a leader can show to be authentic.
//!
//! Invariant: every stored batch was created by its lane's owner. A digest in a proposal shows only what the leader
//! claims, so it authenticates a batch only once an honest member has voted for the block.
//! Rationale: a voter that gets a batch on the owner's link checks no signature, so a stored signature may be
//! invalid. The leader therefore checks the tips that it proposes, which is one batch verification per block.

use stockade_consensus::{BlockId, select_largest};
use stockade_types::{Batch, LaneId, LaneTip, ReplicaId, Statement};

use super::Replica;

impl Replica {
    /// Returns whether `batch` is known to be authentic without a signature check.
    pub(super) fn is_batch_authenticated(&self, sender: ReplicaId, batch: &Batch) -> bool {
        let (lane, tip) = (self.get_lane(batch.header.lane), batch.to_tip());
        sender == tip.lane.get_owner()
            || lane.get_batch(tip.sequence, tip.digest).is_some()
            || lane.get_batches_at(tip.sequence + 1).any(|child| child.header.parent == tip.digest)
            || self.is_ordered_by_endorsed_block(tip)
            || self.select_members(|peer| peer.has_advertised(&tip)).len()
                >= self.membership.thresholds.one_honest
    }

    fn is_ordered_by_endorsed_block(&self, tip: LaneTip) -> bool {
        let anchor = self.voter.get_anchor(self.get_final_block());
        let prepared = self.voter.get_state().prepared.as_ref().map(|certificate| certificate.block.into());
        let is_endorsed = |block: BlockId| {
            [anchor, prepared].contains(&Some(block))
                || self
                    .certificates
                    .get(&block.height)
                    .is_some_and(|stored| stored.block.digest == block.digest)
                || self.votes.get_preparers(block.height, block.digest).len()
                    >= self.membership.thresholds.one_honest
        };
        let endorsed = self.pipeline.blocks.iter().rev().skip_while(|block| !is_endorsed(block.get_id()));
        endorsed.flat_map(|block| &block.entries).any(|entry| entry.get_missing_digest() == Some(tip.digest))
    }

    /// Removes the tips that a voter without the batch could not authenticate, and returns their added bytes.
    pub(super) fn remove_unsigned_tips(&mut self, cut: &mut Vec<LaneTip>) -> u64 {
        // A quorum holds the tips of a certified lane, so its members endorse the block.
        let batches: Vec<_> = (cut.iter())
            .filter(|tip| tip.lane.get_owner() != self.id)
            .filter(|tip| !self.lane_watch.is_certified_lane(self.now.instant, tip.lane))
            .filter_map(|tip| self.get_lane(tip.lane).get_batch(tip.sequence, tip.digest).cloned())
            .collect();
        let signed_bytes: Vec<_> = batches
            .iter()
            .map(|batch| batch.to_statement().to_signed_bytes(self.membership.group_id))
            .collect();
        let checks: Vec<_> = (batches.iter().zip(&signed_bytes))
            .map(|(batch, bytes)| (batch.header.lane.get_owner(), bytes.as_slice(), batch.signature))
            .collect();
        if checks.is_empty() || self.membership.verify_signatures(&checks) {
            return 0;
        }
        let mut removed_bytes = 0;
        for batch in batches.iter().filter(|batch| !batch.verify_signature(&self.membership)) {
            self.lane_watch.record_forged_batch(batch.header);
            // A holder may have altered the signature of an honest batch, which a quorum then soon holds.
            let (lane, holders) =
                (batch.header.lane, self.select_members(|peer| peer.has_advertised(&batch.to_tip())));
            if holders.len() + 1 < self.membership.thresholds.quorum {
                cut.retain(|tip| tip.lane != lane);
                removed_bytes += batch.header.offset - self.pipeline.end.lane_tips[lane.to_index()].offset;
            }
        }
        removed_bytes
    }

    /// Returns a sequence that `f + 1` members advertise as a tip, although the own chain has no tip there.
    pub(super) fn find_contradicted_tip(&self, lane_id: LaneId) -> Option<u64> {
        let lane = self.get_lane(lane_id);
        lane.get_chain_after(0).next_back().filter(|head| !head.is_message_boundary())?;
        let advertised = (self.get_other_members().iter())
            .map(|member| self.get_peer(member).get_advertised_sequence(&lane.get_final_tip()));
        // A member that is merely ahead must not count, or the colluders could have every fragment fetched again.
        let contradicted = advertised.filter(|&sequence| {
            lane.get_chain_batch(sequence).is_some_and(|batch| !batch.is_message_boundary())
        });
        select_largest(contradicted, self.membership.thresholds.one_honest)
    }
}
