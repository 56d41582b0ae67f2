//! Compares the recoveries that peers know with the replica's own, to find out whether its history was abandoned.
//!
//! Invariant: the history counts as abandoned only if `f + 1` members, and so a correct one, know a recovery that
//! does not continue it, and that is no older than the replica's own.
//! Rationale: one valid proof does not suffice, since it may be that of a plan which the operators discarded.
//! Memory: one claim per replica id.

use stockade_types::{MAX_MEMBERS, MemberSet, RecoveryId, ReplicaId};

use crate::CatchUpContext;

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
    fn partition_later_peers(&self, context: &CatchUpContext) -> (MemberSet, MemberSet) {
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
    pub fn select_proof_holders(&self, context: &CatchUpContext) -> MemberSet {
        self.partition_later_peers(context).0
    }

    /// `is_log_contradicted` tells that the log does not lead to the known epochs. That shows only after the replica has
    /// accepted their proofs, if a recovery kept a prepared block where this log has another.
    pub fn is_history_abandoned(&self, context: &CatchUpContext, is_log_contradicted: bool) -> bool {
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

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use stockade_types::{testing::TestGroup, *};

    use super::*;
    use crate::HistoryPosition;

    /// Returns the epochs of seven members after a recovery that closed epoch 0 at height 2.
    pub fn create_recovered_epochs(timestamp_ms: u64) -> EpochChain {
        let TestGroup { membership, mut epochs, .. } = TestGroup::new(7);
        let epoch = Epoch { number: 1, previous: membership.epoch_digest, ..membership.epoch.clone() };
        let closing_header = BlockHeader {
            format_version: FORMAT_VERSION,
            group_id: membership.group_id,
            epoch: 0,
            view: RECOVERY_VIEW,
            height: 2,
            parent: Digest::ZERO,
            timestamp_ms,
            backlog_bytes: 0,
            cut: Vec::new(),
            next_epoch: Some(epoch.compute_digest()),
        };
        let block =
            BlockRef { epoch: 0, view: RECOVERY_VIEW, height: 2, digest: closing_header.compute_digest() };
        let certificate = TestGroup::new(7).create_certificate(block, Digest::ZERO);
        epochs.append_proof(EpochProof { closing_header, certificate, epoch }.into()).unwrap();
        epochs
    }

    /// Returns whether replica 0 of seven, in epoch 1 after a recovery at time 100, stops once `claimant_count` peers
    /// state `claim`.
    fn is_abandoned(
        claim: RecoveryId,
        claimant_count: usize,
        is_proof_unusable: bool,
        is_log_contradicted: bool,
    ) -> bool {
        let (TestGroup { keys, membership, .. }, epochs) = (TestGroup::new(7), create_recovered_epochs(100));
        let mut claims = RecoveryClaims::new();
        for peer in (1..=claimant_count).map(ReplicaId::from_index) {
            claims.record_claim(peer, Some(claim));
            if is_proof_unusable {
                claims.record_contradiction(peer);
            }
        }
        let context = CatchUpContext {
            now: Instant(0),
            key: &keys[0],
            position: HistoryPosition { height: 0, digest: Digest::ZERO, lane_tips: &[], epochs: &epochs },
            delivered_epochs: &epochs,
            signing_epoch: 0,
            peers: membership.members.without(ReplicaId::from_index(0)),
            former_members: MemberSet::EMPTY,
            round_trip: Duration::ZERO,
        };
        claims.is_history_abandoned(&context, is_log_contradicted)
    }

    #[test]
    fn history_is_abandoned_only_if_a_correct_member_knows_a_recovery_that_contradicts_it() {
        for (timestamp_ms, epoch, is_proof_unusable, is_log_contradicted, expected) in [
            (200, 1, false, false, true),
            (200, 2, true, false, true),
            (100, 1, false, true, true),
            (200, 2, false, false, false),
            (100, 1, true, false, false),
            (50, 1, true, true, false),
        ] {
            let claim = RecoveryId { timestamp_ms, epoch };
            assert!(!is_abandoned(claim, 2, is_proof_unusable, is_log_contradicted), "{claim:?}");
            assert_eq!(is_abandoned(claim, 3, is_proof_unusable, is_log_contradicted), expected, "{claim:?}");
        }
    }
}
