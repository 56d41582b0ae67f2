//! Seals the batches that [`crate::read_barrier`] needs, runs the rounds of [`crate::read_quorum`], and evaluates the [`crate::read_lease`].

use std::time::Duration;

use stockade_types::{Channel, Digest, FinalBlock, Instant, LaneId, ReplicaId};

use super::Replica;
use crate::{
    Output, Role,
    read_lease::{LeaseHolder, has_signed_pending_recovery},
    wire::Control,
};

impl Replica {
    pub(super) fn compute_lease_expiry(&self) -> Instant {
        if has_signed_pending_recovery(self.orderer.get_signing_state(), &self.group.known_epochs) {
            return Instant(0);
        }
        self.read_lease.compute_expiry(&LeaseHolder {
            public_key: self.group.key.get_public_key(),
            height: self.orderer.get_final_height(),
            delivered_epochs: &self.group.delivered_epochs,
            known_epochs: &self.group.known_epochs,
        })
    }

    /// Returns the sequence that the own main lane must reach now, if the replica is a voter with a quorum.
    pub(super) fn choose_barrier_sequence(&mut self) -> Option<u64> {
        let signed_sequence = self.own_lanes.sealer.get_signed_tips().map_or(0, |tips| tips[0].sequence);
        let final_sequence = self.orderer.get_final_tip(LaneId::main_of(self.group.id)).sequence;
        self.read_barrier.discard_lost_batches(final_sequence, signed_sequence);
        self.read_quorum.discard_lost_batches(final_sequence, signed_sequence);
        let readiness_sequence = self.readiness.get_barrier_sequence()?;
        let block_interval = Duration::from_millis(self.group.membership.epoch.parameters.block_interval_ms);
        let deadline = match self.own_lanes.admission.is_space_low() || self.group.space_limit.is_space_low()
        {
            true => self.read_barrier.get_aligned_seal_deadline(self.group.now),
            false if self.read_quorum.is_useful() && !crate::Protocol::has_unsealed_messages(self) => {
                self.ask_read_quorum(block_interval)
            }
            false => self.read_barrier.get_seal_deadline(block_interval),
        };
        // Admitted messages keep the time of their seal, which then serves the barrier too.
        let is_due = !crate::Protocol::has_unsealed_messages(self)
            && deadline.is_some_and(|deadline| self.group.to_context().poll_deadline(deadline));
        Some(if is_due { signed_sequence + 1 } else { readiness_sequence })
    }

    /// Starts a round if a request needs one. Returns when the round has failed, and an empty batch replaces it.
    fn ask_read_quorum(&mut self, block_interval: Duration) -> Option<Instant> {
        let token = self.read_barrier.get_unserved_token()?;
        let timeout = 2 * (self.group.timing.round_trip + block_interval);
        if self.read_quorum.get_round_deadline(timeout).is_none()
            && self.group.to_context().poll_deadline(self.read_quorum.get_start_deadline(block_interval))
        {
            let (epoch_digest, own_height) = (self.group.membership.epoch_digest, self.find_voted_height());
            let nonce = self.read_quorum.start_round(self.group.now.instant, token, epoch_digest);
            own_height
                .into_iter()
                .for_each(|height| self.read_quorum.record_answer(self.group.id, nonce, height));
            let query = Control::HeightQuery { nonce, epoch_digest };
            self.group
                .peers
                .members
                .iter()
                .for_each(|peer| self.send_control(peer, Channel::Datagram, &query));
            self.pass_read_quorum();
        }
        let failed_at = self.read_quorum.get_round_deadline(timeout)?;
        self.read_barrier.get_seal_deadline(block_interval).map(|deadline| deadline.max(failed_at))
    }

    /// A member that cannot vote, or has signed a recovery that may be complete, confirms nothing.
    fn find_voted_height(&self) -> Option<u64> {
        let may_confirm = self.group.role == Role::Voter
            && self.group.is_in_newest_epoch(&self.orderer)
            && !has_signed_pending_recovery(self.orderer.get_signing_state(), &self.group.known_epochs);
        self.read_quorum.get_voted_height().filter(|_| may_confirm)
    }

    /// The answer is smaller than the query, and needs no signature, so the peer's frame credit bounds its cost.
    pub(super) fn answer_height_query(&mut self, peer: ReplicaId, nonce: u64, epoch_digest: Digest) {
        if let Some(voted_height) =
            self.find_voted_height().filter(|_| epoch_digest == self.group.membership.epoch_digest)
        {
            self.send_control(peer, Channel::Datagram, &Control::HeightAnswer { nonce, voted_height });
        }
    }

    pub(super) fn handle_height_answer(&mut self, peer: ReplicaId, nonce: u64, voted_height: u64) {
        if self.group.is_current_member(&self.orderer, peer, self.group.membership.epoch.number) {
            self.read_quorum.record_answer(peer, nonce, voted_height);
            self.pass_read_quorum();
        }
    }

    fn pass_read_quorum(&mut self) {
        if let Some((token, height)) = self.read_quorum.take_passed_round(&self.group.membership) {
            self.read_barrier.record_quorum(token);
            self.outputs.push_back(Output::ReadBarrier { token, height });
        }
    }

    /// Follows the output of `block`.
    pub(super) fn pass_read_barriers(&mut self, block: &FinalBlock) {
        let height = block.header.height;
        if let Some(token) = self.read_barrier.record_delivery(&block.batches) {
            self.outputs.push_back(Output::ReadBarrier { token, height });
        }
        self.read_quorum.record_delivery(height, &block.batches, block.messages.len());
        self.pass_read_quorum();
    }
}
