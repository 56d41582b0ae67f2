//! Collects the certificate of a recovery from notices, for a replica that can verify at most `f` members' replies.
//!
//! Each vote is signed by a key of the closed epoch, so its sender needs no authentication.
//! Invariant: the log counts as abandoned only if a quorum of keys that the replica's newest epoch still lists has
//! certified, in a recovery after the newest known one, a closing block that this log cannot contain or precede.
//! Memory: one vote per member.

use std::collections::BTreeMap;

use stockade_types::{
    BlockRef, Certificate, CommitStatement, EpochChain, RECOVERY_VIEW, RecoveryId, ReplicaId,
};

use crate::SyncContext;

/// The quorum of the smallest group.
const MAX_VOTES_PER_NOTICE: usize = 3;

/// The state of the replica that receives a notice.
#[derive(Clone, Copy, Debug)]
pub struct LocalState {
    /// A ready replica has a quorum on its own history, so it ignores the votes of a recovery.
    pub is_ready: bool,
    /// Whether the child of the newest delivered block may close the epoch.
    pub has_pending_epoch: bool,
}

/// Returns some votes for the first recovery after `known_recovery`. The time selects them, so that repeated replies
/// cover the certificate without state per requester.
pub(crate) fn select_recovery_votes(
    context: &SyncContext,
    known_recovery: Option<RecoveryId>,
) -> Option<Certificate> {
    let epochs = context.position.epochs;
    let proof = epochs.get_proofs().iter().find(|proof| {
        epochs.get_membership(proof.epoch.number).is_some_and(|next| next.last_recovery > known_recovery)
    })?;
    let votes = &proof.certificate.signatures;
    let first_index = context.now.0.checked_rem(votes.len() as u64)? as usize;
    let signatures = votes.iter().cycle().skip(first_index).take(MAX_VOTES_PER_NOTICE).copied().collect();
    Some(Certificate { signatures, ..proof.certificate })
}

/// Returns whether a signature of `epoch` is valid only on a history that contains the newest recovery of `epochs`.
/// A recovery of an earlier release kept the signing id.
fn is_after_known_recovery(epochs: &EpochChain, epoch: u64) -> bool {
    let get_signing_id = |epoch| epochs.get_membership(epoch).map(|membership| membership.signing_id);
    epochs.get_newest().last_recovery.is_none_or(|recovery| {
        epoch >= recovery.epoch && get_signing_id(epoch) != get_signing_id(recovery.epoch - 1)
    })
}

/// Returns whether a recovery that has `block` as a closing block abandons the newest delivered block.
fn contradicts_log_end(context: &SyncContext, state: LocalState, block: BlockRef) -> bool {
    let epochs = context.position.epochs;
    let known_proof = epochs.get_proofs().get(block.epoch as usize);
    block.view >= RECOVERY_VIEW
        && is_after_known_recovery(epochs, block.epoch)
        && known_proof.is_none_or(|proof| proof.certificate.block.digest != block.digest)
        && block.height <= context.position.height + u64::from(!state.has_pending_epoch)
}

#[derive(Debug, Default)]
pub(crate) struct RecoveryVotes {
    statements_by_signer: BTreeMap<ReplicaId, CommitStatement>,
    has_quorum: bool,
}

impl RecoveryVotes {
    fn count_votes(&self, statement: &CommitStatement) -> usize {
        self.statements_by_signer.values().filter(|&signed| signed == statement).count()
    }

    /// Verifies at most [`MAX_VOTES_PER_NOTICE`] signatures of the partial certificate `votes`.
    pub fn add_votes(&mut self, context: &SyncContext, state: LocalState, votes: &Certificate) {
        let (epochs, block) = (context.position.epochs, votes.block);
        let Some(membership) = epochs.get_membership(block.epoch) else { return };
        if state.is_ready || !contradicts_log_end(context, state, block) {
            return;
        }
        let statement = CommitStatement { block, summary: Some(votes.summary) };
        let retired_members = epochs.get_retired_members(block.epoch);
        for vote in votes.signatures.iter().take(MAX_VOTES_PER_NOTICE) {
            // A hostile signer must not withdraw its vote by signing another block.
            let previous = self.statements_by_signer.get(&vote.signer);
            if previous.is_none_or(|previous| self.count_votes(previous) < self.count_votes(&statement))
                && !retired_members.contains(vote.signer)
                && membership.verify_statement(vote.signer, &statement, &vote.signature)
            {
                self.statements_by_signer.insert(vote.signer, statement);
                self.has_quorum |= self.count_votes(&statement) >= membership.thresholds.quorum;
            }
        }
    }

    pub fn is_history_abandoned(&self) -> bool {
        self.has_quorum
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{Digest, Instant, testing::TestGroup};

    use super::*;
    use crate::{recovery_claims::tests::create_recovered_epochs, recovery_notices::tests::create_context};

    const UNREADY: LocalState = LocalState { is_ready: false, has_pending_epoch: false };

    /// Returns the votes in seven replies for a recovery that closes epoch 0 at height 2.
    fn create_parts() -> Vec<Certificate> {
        let (group, recovered) = (TestGroup::new(7), create_recovered_epochs(100));
        let select_part = |time| {
            let context = create_context(&group, 1, (&recovered, 2, Digest::ZERO));
            select_recovery_votes(&SyncContext { now: Instant(time), ..context }, None).unwrap()
        };
        (0..7).map(select_part).collect()
    }

    fn is_abandoned(epochs: &EpochChain, height: u64, state: LocalState, parts: &[Certificate]) -> bool {
        let (group, mut votes) = (TestGroup::new(7), RecoveryVotes::default());
        let context = create_context(&group, 0, (epochs, height, Digest([1; 32])));
        parts.iter().for_each(|part| votes.add_votes(&context, state, part));
        votes.is_history_abandoned()
    }

    #[test]
    fn certificate_stops_only_an_unready_replica_whose_log_it_contradicts() {
        let (genesis, parts) = (TestGroup::new(7).epochs, create_parts());
        let [recovered, later] = [100, 200].map(create_recovered_epochs);
        let pending = LocalState { has_pending_epoch: true, ..UNREADY };
        let cases = [
            (&genesis, 9, UNREADY, true),
            (&genesis, 2, pending, true),
            (&genesis, 1, UNREADY, true),
            (&genesis, 1, pending, false),
            (&genesis, 0, UNREADY, false),
            (&genesis, 9, LocalState { is_ready: true, ..UNREADY }, false),
            (&recovered, 9, UNREADY, false),
            (&later, 9, UNREADY, false),
        ];
        for (case, (epochs, height, state, expected)) in cases.into_iter().enumerate() {
            assert_eq!(is_abandoned(epochs, height, state, &parts), expected, "case {case}");
        }
    }

    #[test]
    fn needs_a_quorum_of_valid_votes_in_the_recovery_view() {
        let (group, mut parts) = (TestGroup::new(7), create_parts());
        // Consecutive parts overlap in two votes, and the quorum is five.
        assert!(is_abandoned(&group.epochs, 9, UNREADY, &parts[..3]));
        assert!(!is_abandoned(&group.epochs, 9, UNREADY, &parts[..2]));
        parts[2].signatures[2].signature = parts[2].signatures[0].signature;
        assert!(!is_abandoned(&group.epochs, 9, UNREADY, &parts[..3]));

        let ordinary = group.create_certificate(BlockRef { view: 0, ..parts[0].block }, Digest::ZERO);
        let chunks = ordinary.signatures.chunks(MAX_VOTES_PER_NOTICE);
        let parts: Vec<_> =
            chunks.map(|chunk| Certificate { signatures: chunk.to_vec(), ..ordinary }).collect();
        assert!(!is_abandoned(&group.epochs, 9, UNREADY, &parts));
    }

    #[test]
    fn hostile_signers_cannot_withdraw_their_votes() {
        let (group, mut parts) = (TestGroup::new(7), create_parts());
        let mut conflicting = group.create_certificate(parts[0].block, Digest([2; 32]));
        conflicting.signatures.truncate(2);
        parts.insert(2, conflicting);
        assert!(is_abandoned(&group.epochs, 9, UNREADY, &parts[..4]));
    }
}
