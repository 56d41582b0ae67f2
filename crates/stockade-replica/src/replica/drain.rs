//! Draining: the replica keeps voting, but admits nothing, hands over leadership and is no leader candidate.
//!
//! Invariant: a handover is an ordinary view change, and the old leader proposes until it takes place. Each replica
//! chooses the successor by itself, and skips recently replaced leaders, so hostile members can neither
//! name the next leader nor pass leadership among themselves.
//! Rationale: the search for a successor starts `f` entries *earlier* in the leader order, which is beyond any run of
//! colluders. A rolling restart in that order then causes at most two handovers; see `journal/drain.md`.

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
        let max_faulty = self.membership.thresholds.max_faulty as u64;
        let steps = (0..order_length).map(|index| (2 * order_length - max_faulty - index) % order_length);
        self.find_candidate_view(steps.map(|step| view + step))
    }
}
