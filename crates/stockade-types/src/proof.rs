//! Proofs of equivocation: two signatures that no correct member produces together.
//!
//! Invariant: a proof names the incarnation that signed it, so it says nothing about another key, disk or holder
//! of the same replica id. Verification costs two signature checks.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BatchStatement, BlockRef, CommitStatement, EpochChain, EvidenceError, Membership, PrepareStatement,
    RECOVERY_VIEW, ReplicaId, Signature, Statement, is_bug_planted,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Proof {
    /// Prepare votes for different blocks at one epoch, view and height.
    Prepare { signer: ReplicaId, first: (PrepareStatement, Signature), second: (PrepareStatement, Signature) },
    /// Commit votes for different blocks at one epoch, view and height.
    Commit { signer: ReplicaId, first: (CommitStatement, Signature), second: (CommitStatement, Signature) },
    /// Different batches at one lane, incarnation, start id and sequence.
    Batch { first: (BatchStatement, Signature), second: (BatchStatement, Signature) },
}

fn are_conflicting(first: BlockRef, second: BlockRef) -> bool {
    first.digest != second.digest && first == BlockRef { digest: first.digest, ..second }
}

fn verify_pair<S: Statement>(membership: &Membership, signer: ReplicaId, pair: [&(S, Signature); 2]) -> bool {
    pair.iter().all(|(statement, signature)| membership.verify_statement(signer, statement, signature))
}

impl Proof {
    pub fn get_culprit(&self) -> ReplicaId {
        match self {
            Self::Prepare { signer, .. } | Self::Commit { signer, .. } => *signer,
            Self::Batch { first, .. } => first.0.lane.get_owner(),
        }
    }

    /// Returns the epoch whose keys verify the proof: the epoch of the votes, or the batches' incarnation.
    pub fn get_epoch(&self) -> u64 {
        match self {
            Self::Prepare { first, .. } => first.0.block.epoch,
            Self::Commit { first, .. } => first.0.block.epoch,
            Self::Batch { first, .. } => first.0.incarnation,
        }
    }

    /// Returns the reason that reports show.
    pub fn get_reason_name(&self) -> &'static str {
        match self {
            Self::Prepare { .. } => "conflicting_prepares",
            Self::Commit { .. } => "conflicting_commits",
            Self::Batch { .. } => "conflicting_batches",
        }
    }

    /// Refuses the votes of recoveries, which all have one view, so that a correct member can sign several at one height.
    /// [`Self::verify`] omits this check, because a log under rules version 1 must replay as it was written.
    pub fn check_view(&self) -> Result<(), EvidenceError> {
        let view = match self {
            Self::Prepare { first, .. } => first.0.block.view,
            Self::Commit { first, .. } => first.0.block.view,
            Self::Batch { .. } => return Ok(()),
        };
        (view < RECOVERY_VIEW).then_some(()).ok_or(EvidenceError::RecoveryView(view))
    }

    /// Checks that the signer, as a member of [`Self::get_epoch`], signed two conflicting statements.
    pub fn verify(&self, epochs: &EpochChain) -> Result<(), EvidenceError> {
        let (signer, epoch) = (self.get_culprit(), self.get_epoch());
        let membership = epochs.require_membership(epoch)?;
        let member = membership.require_member(signer)?;
        let is_conflict = match self {
            Self::Prepare { first, second, .. } => are_conflicting(first.0.block, second.0.block),
            Self::Commit { first, second, .. } => are_conflicting(first.0.block, second.0.block),
            Self::Batch { first: (first, _), second: (second, _) } => {
                first.digest != second.digest
                    && *first == BatchStatement { digest: first.digest, ..*second }
                    && first.incarnation == member.incarnation
            }
        };
        if !is_conflict && !is_bug_planted("proof_without_conflict") {
            return Err(EvidenceError::NoConflict);
        }
        let is_signed = match self {
            Self::Prepare { first, second, .. } => verify_pair(membership, signer, [first, second]),
            Self::Commit { first, second, .. } => verify_pair(membership, signer, [first, second]),
            Self::Batch { first, second } => verify_pair(membership, signer, [first, second]),
        };
        (is_signed || is_bug_planted("unverified_proof_signatures"))
            .then_some(())
            .ok_or(EvidenceError::InvalidSignature(signer))
    }
}
