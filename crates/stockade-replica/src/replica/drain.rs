//! Draining: the replica keeps voting, but admits nothing, hands over leadership and is no leader candidate.
//!
//! Invariant: a handover is an ordinary view change, and the old leader proposes until it takes place. Each replica
//! chooses the successor by itself, and skips recently replaced leaders, so hostile members can neither
//! name the next leader nor pass leadership among themselves.
//! Rationale: the successor is the leader's *predecessor* in the leader order. A rolling restart in that order then
//! causes at most two handovers instead of one per member; see `journal/drain.md`.

use stockade_types::ReplicaId;

use super::Replica;

impl Replica {
    pub(super) fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = is_draining;
        self.is_ready &= !is_draining;
        self.outbox.mark_urgent();
    }

    pub(super) fn is_member_draining(&self, member: ReplicaId) -> bool {
        if member == self.id { self.is_draining } else { self.get_peer(member).position.is_draining }
    }

    /// Returns the view of a draining leader's successor. Without a candidate, the draining leader keeps leading.
    pub(super) fn find_handover_view(&self) -> Option<u64> {
        if !self.is_member_draining(self.get_leader()) {
            return None;
        }
        let (view, order_length) = (self.voter.get_view(), self.membership.epoch.leader_order.len() as u64);
        self.find_candidate_view((1..order_length).rev().map(|step| view + step))
    }
}
