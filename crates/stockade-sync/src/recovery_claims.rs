//! Compares the recoveries that peers know with the replica's own, to find out whether its history was abandoned.
//!
//! Invariant: the history counts as abandoned only if `f + 1` members, and so a correct one, know a recovery that
//! does not continue it, and that is no older than the replica's own.
//! Rationale: one valid proof does not suffice, since it may be that of a plan which the operators discarded.
//! Memory: one claim per replica id.

use stockade_types::{MAX_MEMBERS, MemberSet, RecoveryId, ReplicaId};

use crate::SyncContext;

#[derive(Debug)]
pub(crate) struct RecoveryClaims {
    /// Indexed by replica id. A peer knows no recovery until a status on its current link names one.
    claims: Vec<Option<RecoveryId>>,
    /// The peers that, since their claim, sent an epoch proof which contradicts the known epochs or the log.
    contradicting_peers: MemberSet,
}

impl RecoveryClaims {
    pub fn new() -> Self {
        Self { claims: vec![None; MAX_MEMBERS], contradicting_peers: MemberSet::EMPTY }
    }

    pub fn get_claim(&self, peer: ReplicaId) -> Option<RecoveryId> {
        self.claims[peer.to_index()]
    }

    pub fn record_claim(&mut self, peer: ReplicaId, claim: Option<RecoveryId>) {
        if std::mem::replace(&mut self.claims[peer.to_index()], claim) != claim {
            self.contradicting_peers.remove(peer);
        }
    }

    pub fn record_contradiction(&mut self, peer: ReplicaId) {
        self.contradicting_peers.insert(peer);
    }

    /// Returns the peers that know a later recovery: first those whose epoch proofs may lead to it, then the others.
    fn partition_later_peers(&self, context: &SyncContext) -> (MemberSet, MemberSet) {
        let newest = context.position.epochs.get_newest();
        let peers = (context.peers & newest.members).iter();
        let later_peers: MemberSet =
            peers.filter(|&peer| self.get_claim(peer) > newest.last_recovery).collect();
        let is_ahead =
            |&peer: &ReplicaId| self.get_claim(peer).is_some_and(|claim| claim.epoch > newest.epoch.number);
        let proof_holders =
            later_peers.iter().filter(is_ahead).collect::<MemberSet>() - self.contradicting_peers;
        (proof_holders, later_peers - proof_holders)
    }

    /// Returns the peers to ask for the next epoch's proof, on the way to a recovery that the replica lacks.
    pub fn select_proof_holders(&self, context: &SyncContext) -> MemberSet {
        self.partition_later_peers(context).0
    }

    /// `is_log_contradicted` tells that the log does not lead to the known epochs. That shows only after the replica has
    /// accepted their proofs, if a recovery kept a prepared block where this log has another.
    pub fn is_history_abandoned(&self, context: &SyncContext, is_log_contradicted: bool) -> bool {
        let newest = context.position.epochs.get_newest();
        let has_same_recovery = |&peer: &ReplicaId| {
            newest.last_recovery.is_some() && self.get_claim(peer) == newest.last_recovery
        };
        let witnesses = match is_log_contradicted {
            true => (context.peers & newest.members).iter().filter(has_same_recovery).collect(),
            false => MemberSet::EMPTY,
        };
        (witnesses | self.partition_later_peers(context).1).len() >= newest.thresholds.one_honest
    }
}
