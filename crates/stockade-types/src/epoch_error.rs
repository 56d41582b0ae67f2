//! Why an epoch or its parameters are invalid.

use crate::{
    PublicKey, ReplicaId,
    epoch_format::{EXTENDED_EPOCH_VERSION, MAX_NAME_BYTES, MIN_MEMBERS},
};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum EpochError {
    #[error("format_version {0} is not supported; this release reads up to version {EXTENDED_EPOCH_VERSION}")]
    UnsupportedVersion(u16),
    #[error(
        "provisioned_bytes_per_s and service_version need format_version {EXTENDED_EPOCH_VERSION}, not {0}"
    )]
    ExtendedParameters(u16),
    #[error("member count {0} is below the minimum {MIN_MEMBERS}")]
    TooFewMembers(usize),
    #[error("replica {0} is repeated or out of order; members must be in ascending order of replica")]
    MemberOrder(ReplicaId),
    #[error("public_key of replica {0} is also the key of another member")]
    DuplicateKey(ReplicaId),
    #[error("public_key of replica {0} is not an Ed25519 public key")]
    InvalidKey(ReplicaId),
    #[error("public_key {public_key} of replica {replica} has small order, so anyone can sign for it")]
    SmallOrderKey { replica: ReplicaId, public_key: PublicKey },
    #[error("leader_order entry {0} is repeated or is not a member")]
    InvalidLeader(ReplicaId),
    #[error("leader_order has {length} entries, but needs more than the {max_faulty} that may be faulty")]
    TooFewLeaders { length: usize, max_faulty: usize },
    #[error("{name} {value} is outside the range {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("a name or address of {0} bytes exceeds the limit {MAX_NAME_BYTES}")]
    NameTooLong(usize),
}
