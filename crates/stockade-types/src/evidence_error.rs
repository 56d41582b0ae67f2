//! Why a proof, a complaint or an evidence document is invalid.

use crate::{Digest, EpochChainError, FORMAT_VERSION, ReplicaId};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    #[error("evidence format_version {0} is not {FORMAT_VERSION}")]
    UnsupportedVersion(u16),
    #[error("evidence is for group_id {actual}, not {expected}")]
    WrongGroup { actual: Digest, expected: Digest },
    #[error("epoch {epoch} is after the newest known epoch {newest_known}")]
    UnknownEpoch { epoch: u64, newest_known: u64 },
    #[error("replica {replica} is not a member of epoch {epoch}")]
    NotMember { replica: ReplicaId, epoch: u64 },
    #[error("epoch {epoch} is before incarnation {incarnation} of replica {replica}")]
    EarlierIncarnation { replica: ReplicaId, epoch: u64, incarnation: u64 },
    #[error("the two statements do not conflict")]
    NoConflict,
    #[error("view {0} belongs to recoveries, and a correct member can sign more than one recovery")]
    RecoveryView(u64),
    #[error("the signature of replica {0} is invalid")]
    InvalidSignature(ReplicaId),
    #[error(
        "the complaint of replica {0} accuses itself, or its class or lifetime does not match its reason"
    )]
    MalformedComplaint(ReplicaId),
    #[error("the complaint of replica {0} is repeated, or differs from the certificate in accused or class")]
    MismatchedComplaint(ReplicaId),
    #[error("time {time_ms} is outside the lifetime from {timestamp_ms} to expires_at_ms {expires_at_ms}")]
    OutsideLifetime { timestamp_ms: u64, expires_at_ms: u64, time_ms: u64 },
    #[error("certificate has {accuser_count} complaints, but the threshold is {required}")]
    TooFewComplaints { accuser_count: usize, required: usize },
    #[error(transparent)]
    EpochChain(#[from] EpochChainError),
}
