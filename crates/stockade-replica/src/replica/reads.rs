//! Seals the batches that [`crate::read_barrier`] needs, and evaluates the [`crate::read_lease`].

use std::time::Duration;

use stockade_types::{Instant, LaneId};

use super::Replica;
use crate::read_lease::{LeaseHolder, has_signed_pending_recovery};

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
        let readiness_sequence = self.readiness.get_barrier_sequence()?;
        let block_interval = Duration::from_millis(self.group.membership.epoch.parameters.block_interval_ms);
        let deadline = match self.own_lanes.admission.is_space_low() || self.group.space_limit.is_space_low()
        {
            true => self.read_barrier.get_aligned_seal_deadline(self.group.now),
            false => self.read_barrier.get_seal_deadline(block_interval),
        };
        // Admitted messages keep the time of their seal, which then serves the barrier too.
        let is_due = !crate::Protocol::has_unsealed_messages(self)
            && deadline.is_some_and(|deadline| self.group.to_context().poll_deadline(deadline));
        Some(if is_due { signed_sequence + 1 } else { readiness_sequence })
    }
}
