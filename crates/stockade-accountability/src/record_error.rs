//! Why a governance record does not count.

use stockade_types::{EvidenceError, ReplicaId};

use crate::ChangeError;

/// 13 of 40 members can add 390 epochs, which is a fifteenth of what a group file holds.
pub(crate) const MAX_EXCESS_REJOINS: u32 = 30;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("the log already contains this record or an equivalent one")]
    Redundant,
    #[error("replica {0} is proven faulty, so its records do not count until it is reinstated")]
    ProvenFaulty(ReplicaId),
    #[error("rejoin request is for epoch {epoch}, but the current epoch is {current_epoch}")]
    OutdatedRejoin { epoch: u64, current_epoch: u64 },
    #[error(
        "replica {0} has rejoined {MAX_EXCESS_REJOINS} times more than the other members; run `stockade member propose --reinstate {0}`"
    )]
    RejoinQuota(ReplicaId),
    #[error(
        "proposal has base_epoch {base_epoch}, but operators changed the group in epoch {operator_epoch}"
    )]
    OutdatedProposal { base_epoch: u64, operator_epoch: u64 },
    #[error("proposal has base_epoch {base_epoch}, but a member was removed since; make the proposal again")]
    ChangedMembers { base_epoch: u64 },
    #[error("a quorum has approved other learners in a proposal with created_at_ms {newer_created_at_ms}")]
    SupersededLearners { newer_created_at_ms: u64 },
    #[error("this kind of record does not count under rules version {0}")]
    RulesVersion(u16),
    #[error(
        "the proposal reinstates a quorum of the members, which only a recovery may do, since it ends their votes"
    )]
    RecoveryProposal,
    #[error("the approved proposal is not the open proposal of replica {0}")]
    UnknownProposal(ReplicaId),
    #[error(
        "proposal has created_at_ms {created_at_ms}, but replacing the open proposal needs at least {minimum}"
    )]
    EarlyProposal { created_at_ms: u64, minimum: u64 },
    #[error(
        "the open proposal of replica {proposer} lacks a quorum of approvals, or needs no confirmation of replica {replica}"
    )]
    UnexpectedConfirmation { replica: ReplicaId, proposer: ReplicaId },
    #[error("the signature is not that of learner {0}")]
    LearnerSignature(ReplicaId),
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
    #[error(transparent)]
    Change(#[from] ChangeError),
}
